import { histogramChart, seriesClass, trendChart } from "./charts.js";
import { compact, html, request, table, whole } from "./elements.js";

/** The outcome of the audit that was last started from this page, for each table. */
const audits = new Map();

const sampleName = (rate, by) => (by ? `${rate} by ${by}` : rate);

const state = (text, isGood) => html("span", { class: isGood ? "good" : "bad" }, text);

async function audit(name) {
  audits.set(name, "Auditing…");
  try {
    const literal = `'${`"${name.replaceAll('"', '""')}"`.replaceAll("'", "''")}'`;
    const sql = `SELECT rate, rows_checked, mismatches, sampled_by FROM minitable.audit(${literal})`;
    const { rows } = await request("/api/query", { sql, sample: "off" });
    const counts = rows.map(
      ([rate, checked, wrong, by]) => `${sampleName(rate, by)}: ${wrong} wrong of ${whole(Number(checked))}`,
    );
    audits.set(name, state(counts.join("; "), rows.every(([, , wrong]) => wrong === "0")));
  } catch (error) {
    audits.set(name, state(error.message, false));
  }
}

function auditControls(name) {
  const button = html("button", { type: "button" }, "Audit now");
  button.addEventListener("click", () => audit(name));
  return html("div", { class: "controls" }, button, audits.get(name) ?? "");
}

function sampleCard({ name, samples, holdback, auditedRows, auditMismatches, trend }) {
  const largestFirst = samples.toReversed();
  const latest = trend.at(-1);
  const label = ({ rate, by }) => `● ${sampleName(rate, by)}`;
  const rates = table(
    [
      ["Sample", (sample) => html("span", { class: seriesClass(largestFirst.indexOf(sample)) }, label(sample))],
      ["State", (sample) => (sample.ready ? state("ready", true) : `backfilling, ${whole(100 * sample.progress)}%`)],
      ["Rows, about", (sample) => (latest && sample.ready ? whole(latest.tableRows * sample.share) : ""), "number"],
    ],
    largestFirst,
  );
  const rowsOf = (sample) => trend.map((point) => [point.timeMillis, point.tableRows * sample.share]);
  const charts = latest
    ? [
        trendChart("Rows", largestFirst.map(rowsOf)),
        trendChart(`Age of the watermark, now ${whole(latest.ageMillis)} ms`, [
          trend.map((point) => [point.timeMillis, point.ageMillis]),
        ]),
      ]
    : [];
  return html(
    "section",
    {},
    html("h2", {}, `Samples of ${name}`),
    html("div", { class: "columns" }, html("div", {}, rates, auditControls(name)), charts),
    html(
      "p",
      { class: auditMismatches > 0 ? "bad" : "note" },
      `Audits since the sample servers started: ${whole(auditMismatches)} wrong of ${whole(auditedRows)} rows.`,
    ),
    holdback ? html("p", { class: "note" }, `Slowest part: ${holdback}`) : [],
  );
}

const NODE_COLUMNS = [
  ["Name", (node) => node.name],
  ["Roles", (node) => node.roles.join(", ")],
  ["Address", (node) => node.address],
  ["Zone", (node) => node.zone ?? ""],
  ["Version", (node) => node.version ?? ""],
  ["State", (node) => state(node.state, node.state === "up")],
  ["Replicas", (node) => whole(node.replicas), "number"],
  ["Leaders", (node) => whole(node.leaders), "number"],
];

const TABLET_COLUMNS = [
  ["Table", (tablet) => tablet.table],
  ["Id", (tablet) => tablet.id, "number"],
  ["First key", (tablet) => tablet.startKey],
  ["Leader", (tablet) => tablet.leader],
  ["Replicas", (tablet) => tablet.replicas.join(", ")],
  ["Bytes", (tablet) => compact(tablet.bytes), "number"],
  ["Writes/s", (tablet) => whole(tablet.writesPerSecond), "number"],
  ["State", (tablet) => state([tablet.state, tablet.detail].filter(Boolean).join(": "), tablet.state === "ready")],
];

const HISTOGRAM_TITLES = { ANSWER_AGE: "Answer age", PANEL_TIME: "Panel time", WRITE_LATENCY: "SQL write latency" };

export function showOverview({ histograms, tables, nodes, warnings, tablets, tabletCount }) {
  const show = (id, ...content) => document.getElementById(id).replaceChildren(...content);
  const cards = tables.filter(({ samples }) => samples.length > 0).map(sampleCard);
  const none = html("section", {}, "No table has a sample yet. Make one with CALL minitable.create_sample('docs', '1%').");
  const up = nodes.filter((node) => node.state === "up").length;
  show("summary", `Nodes up: ${up} of ${nodes.length}. Tables: ${tables.length}. Tablets: ${whole(tabletCount)}.`);
  show("samples", ...(cards.length > 0 ? cards : [none]));
  show(
    "histograms",
    ...histograms.map(({ name, boundsMillis, counts }) => histogramChart(HISTOGRAM_TITLES[name], boundsMillis, counts)),
  );
  show("nodes", ...warnings.map((warning) => html("p", {}, state(warning, false))), table(NODE_COLUMNS, nodes));
  show(
    "tablets",
    table(TABLET_COLUMNS, tablets),
    tablets.length < tabletCount ? html("p", { class: "note" }, "Those in trouble come first. minitable.tablets has all.") : "",
  );
}
