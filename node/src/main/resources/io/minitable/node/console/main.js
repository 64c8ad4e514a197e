import { html, request } from "./elements.js";
import { showOverview } from "./overview.js";
import { listPanels } from "./panels.js";
import { exampleQuery, runAtEachRate } from "./query.js";

const REFRESH_MILLIS = 2000;
const form = document.getElementById("query");
const summary = document.getElementById("summary");
let sampledTables = [];

async function refresh() {
  try {
    const overview = await request("/api/overview");
    const hadSamples = sampledTables.length > 0;
    sampledTables = overview.tables.filter(({ samples }) => samples.length > 0);
    if (!hadSamples && sampledTables.length > 0) form.elements.sql.value ||= exampleQuery(sampledTables[0].name);
    summary.className = "";
    showOverview(overview);
  } catch (error) {
    summary.className = "bad";
    summary.textContent = `This page is out of date: ${error.message}`;
  }
  setTimeout(refresh, REFRESH_MILLIS);
}

/** The ready rates of these tables, largest first. At 100% a table that has no sample would be read from the source. */
function ratesOf(names) {
  const read = sampledTables.filter(({ name }) => names.includes(name));
  const rates = read.flatMap(({ samples }) => samples.filter(({ ready }) => ready).map(({ rate }) => rate));
  return [...new Set(rates)]
    .filter((rate) => parseFloat(rate) < 100 || read.length === names.length)
    .toSorted((first, second) => parseFloat(second) - parseFloat(first));
}

async function answer(sql, mayReadSource) {
  const names = await request("/api/tables", { sql });
  if (names.length === 0) return runAtEachRate(sql, [null]);
  const rates = ratesOf(names);
  // The automatic rate may read the source, so it needs the same leave.
  const settings = [...(mayReadSource && rates.length > 0 ? ["auto"] : []), ...rates, ...(mayReadSource ? ["off"] : [])];
  if (settings.length === 0) {
    throw new Error(`No ready sample can answer for ${names.join(", ")}. Tick "Also read the whole source", or create a sample.`);
  }
  return runAtEachRate(sql, settings);
}

form.addEventListener("submit", async (event) => {
  event.preventDefault();
  const shown = document.getElementById("answer");
  const button = form.querySelector("button");
  button.disabled = true;
  shown.replaceChildren(html("p", { class: "note" }, "Running…"));
  try {
    shown.replaceChildren(...(await answer(form.elements.sql.value, form.elements.exact.checked)));
  } catch (error) {
    shown.replaceChildren(html("p", { class: "bad" }, error.message));
  }
  button.disabled = false;
});

/** Every gateway sends its whole list, so this is done only on request. */
async function showPanels(order) {
  const elements = await listPanels(order).catch((error) => [html("p", { class: "bad" }, error.message)]);
  document.getElementById("panels").replaceChildren(...elements);
}

document.getElementById("panel-order").addEventListener("submit", (event) => {
  event.preventDefault();
  showPanels(event.submitter.value);
});

refresh();
showPanels("time");
