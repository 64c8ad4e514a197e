import { html, request, table } from "./elements.js";

const ORDERS = {
  time: "total_ms DESC",
  refusals: "refusals + errors DESC, total_ms DESC",
  recent: "last_call DESC",
};

const COLUMNS = [
  ["Query", "query", "sql"],
  ["User", "usename"],
  ["Asked at", "sample"],
  ["Last rate", "rate"],
  ["Calls", "calls", "number"],
  ["Mean ms", "round(mean_ms::numeric, 1)", "number"],
  ["Worst ms", "round(max_ms::numeric, 1)", "number"],
  ["Refusals", "refusals", "number"],
  ["Errors", "errors", "number"],
  ["Last reason", "last_reason"],
];

/** The elements that show the first panels in this order. The gateway lists only those that the user may see. */
export async function listPanels(order) {
  const sql = `SELECT ${COLUMNS.map((column) => column[1]).join(", ")} FROM minitable.panels ORDER BY ${ORDERS[order]} LIMIT 100`;
  const { rows, notices } = await request("/api/query", { sql });
  const columns = COLUMNS.map(([heading, , style], index) => [heading, (row) => row[index] ?? "", style]);
  return [
    rows.length > 0 ? table(columns, rows) : html("p", { class: "note" }, "No sample has been queried since the gateways started."),
    ...notices.map((notice) => html("p", { class: "note" }, notice)),
  ];
}
