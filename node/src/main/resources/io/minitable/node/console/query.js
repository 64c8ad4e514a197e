import { intervalChart, seriesClass } from "./charts.js";
import { html, request, table } from "./elements.js";

const MAX_LABELS = 20;
const TITLES = new Map([
  [null, "Answer"],
  ["off", "Exact"],
  ["auto", "Automatic rate"],
]);

/** A first query for the table, for the user to change. */
export const exampleQuery = (name) =>
  `SELECT count(*), minitable_low(count(*)), minitable_high(count(*))\nFROM "${name.replaceAll('"', '""')}"`;

/** The rows as estimates by label. The last column is the value, unless the last two are its bounds. */
function estimates({ columns, rows }, hasBounds) {
  const valueColumn = columns.length - (hasBounds ? 3 : 1);
  const number = (text) => (text === null ? null : Number(text));
  const entries = rows.map((row) => {
    const [value, low = value, high = value] = row.slice(valueColumn).map(number);
    return [row.slice(0, valueColumn).map((cell) => cell ?? "NULL").join(", ") || columns[valueColumn], { value, low, high }];
  });
  return new Map(entries.filter(([, { value }]) => Number.isFinite(value)));
}

function rowsOf({ title, result }) {
  const columns = result.columns.map((name, index) => [name, (row) => row[index] ?? "NULL"]);
  return html(
    "details",
    {},
    html("summary", {}, `${title}: ${result.cut ? "the first " : ""}${result.rows.length} row${result.rows.length === 1 ? "" : "s"}`),
    table(columns, result.rows),
    result.notices.map((notice) => html("p", { class: "note" }, notice)),
  );
}

function present(sql, runs) {
  const answered = runs.filter((run) => run.result);
  const hasBounds = /minitable_low[^]*minitable_high/i.test(sql);
  const series = answered.map((run) => estimates(run.result, hasBounds));
  const labels = [...new Set(series.flatMap((byLabel) => [...byLabel.keys()]))].slice(0, MAX_LABELS);
  const legend = answered.map(({ title, result }, index) =>
    html("span", {}, html("span", { class: seriesClass(index) }, "● "), `${title}, ${result.millis} ms`),
  );
  return [
    ...runs.filter((run) => run.error).map(({ title, error }) => html("p", { class: "bad" }, `${title}: ${error}`)),
    ...(labels.length > 0 ? [html("div", { class: "legend" }, legend), intervalChart(labels, series)] : []),
    ...answered.map(rowsOf),
  ];
}

/** Runs the query under each value of minitable.sample, where null is the user's own, and gives the elements that show what came of it. */
export async function runAtEachRate(sql, settings) {
  const runs = settings.map(async (sample) => {
    const title = TITLES.get(sample) ?? `${sample} sample`;
    try {
      return { title, result: await request("/api/query", { sql, sample }) };
    } catch (error) {
      return { title, error: error.message };
    }
  });
  return present(sql, await Promise.all(runs));
}
