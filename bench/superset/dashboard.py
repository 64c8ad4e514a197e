"""Usage: dashboard.py SUPERSET_URL SQLALCHEMY_URL. Makes the dashboard 'crawl' in an empty Superset, through its REST API.

It has twelve charts of the table pages, and a filter by language.
"""
import json
import sys
from typing import Any

import requests

Json = dict[str, Any]


def metric(label: str, sql: str) -> Json:
    return {"expressionType": "SQL", "sqlExpression": sql, "label": label}


def where(sql: str) -> Json:
    return {"adhoc_filters": [{"expressionType": "SQL", "clause": "WHERE", "sqlExpression": sql}]}


DAILY = {"viz_type": "echarts_timeseries_line", "x_axis": "fetched_at", "time_grain_sqla": "P1D", "row_limit": 10000, "show_legend": True}
CHARTS: dict[str, Json] = {
    "Pages": {"viz_type": "big_number_total", "metric": "count"},
    "Hosts": {"viz_type": "big_number_total", "metric": metric("hosts", "COUNT(DISTINCT host)")},
    "Largest page": {"viz_type": "big_number_total", "metric": metric("largest", "MAX(bytes)")},
    "Fetches, top 5 languages": DAILY | {"metrics": ["count"], "groupby": ["lang"], "limit": 5, "order_desc": True},
    "Status": {"viz_type": "pie", "metric": "count", "groupby": ["status"], "row_limit": 100, "sort_by_metric": True},
    "Top hosts": {"viz_type": "table", "query_mode": "aggregate", "groupby": ["host"], "metrics": ["count"], "row_limit": 10,
                  "order_desc": True, "show_totals": True},
    "5xx rate": DAILY | {"metrics": [metric("rate", "AVG(CASE WHEN status>=500 THEN 1.0 ELSE 0 END)")], "y_axis_format": ".1%"},
    "Bytes by MIME type": {"viz_type": "echarts_timeseries_bar", "x_axis": "mime", "metrics": [metric("bytes", "SUM(bytes)")], "row_limit": 10},
    "p95 fetch time": DAILY | {"metrics": [metric("p95", "percentile_cont(0.95) within group (order by fetch_ms)")]},
    "Fetch times of 503s": {"viz_type": "histogram_v2", "column": "fetch_ms", "bins": 10, "row_limit": 50000} | where("status=503"),
    "TLD by status": {"viz_type": "pivot_table_v2", "groupbyColumns": ["status"], "groupbyRows": ["tld"], "metrics": ["count"], "row_limit": 10000,
                      "order_desc": True, "aggregateFunction": "Sum", "valueFormat": "SMART_NUMBER"},
    "Latest 5xx": {"viz_type": "table", "query_mode": "raw", "all_columns": ["url", "status", "fetched_at"], "row_limit": 100,
                   "order_by_cols": ['["fetched_at", false]']} | where("status>=500"),
}


def layout(charts: list[int]) -> Json:
    """Three charts in a row. The first row has the tiles."""
    rows = {f"ROW-{first}": charts[first:first + 3] for first in range(0, len(charts), 3)}
    boxes: Json = {"DASHBOARD_VERSION_KEY": "v2", "ROOT_ID": {"type": "ROOT", "id": "ROOT_ID", "children": ["GRID_ID"]},
                   "GRID_ID": {"type": "GRID", "id": "GRID_ID", "children": list(rows), "parents": ["ROOT_ID"]}}
    for row, ids in rows.items():
        boxes[row] = {"type": "ROW", "id": row, "children": [f"CHART-{chart}" for chart in ids], "parents": ["ROOT_ID", "GRID_ID"],
                      "meta": {"background": "BACKGROUND_TRANSPARENT"}}
        for chart in ids:
            boxes[f"CHART-{chart}"] = {"type": "CHART", "id": f"CHART-{chart}", "children": [], "parents": ["ROOT_ID", "GRID_ID", row],
                                       "meta": {"chartId": chart, "width": 4, "height": 22 if row == "ROW-0" else 36}}
    return boxes


def main(superset: str, minitable: str) -> None:
    session = requests.Session()

    def call(method: str, path: str, body: Json) -> Json:
        response = session.request(method, f"{superset}/api/v1/{path}", json=body, timeout=120)
        if not response.ok:
            sys.exit(f"{path}: {response.text}")
        return response.json()

    token = call("POST", "security/login", {"username": "analyst", "password": "analyst", "provider": "db"})["access_token"]
    session.headers["Authorization"] = f"Bearer {token}"
    database = call("POST", "database/", {"database_name": "Minitable", "sqlalchemy_uri": minitable})["id"]
    dataset = call("POST", "dataset/", {"database": database, "schema": "public", "table_name": "pages"})["id"]
    dashboard = call("POST", "dashboard/", {"dashboard_title": "Crawl", "slug": "crawl", "published": True})["id"]
    charts = [call("POST", "chart/", {"slice_name": name, "viz_type": form["viz_type"], "datasource_id": dataset, "datasource_type": "table",
                                      "dashboards": [dashboard], "params": json.dumps(form | {"datasource": f"{dataset}__table"})})["id"]
              for name, form in CHARTS.items()]
    language = {"id": "NATIVE_FILTER-lang", "type": "NATIVE_FILTER", "name": "Language", "filterType": "filter_select", "cascadeParentIds": [],
                "targets": [{"datasetId": dataset, "column": {"name": "lang"}}], "controlValues": {"multiSelect": True},
                "defaultDataMask": {"extraFormData": {}, "filterState": {}}, "scope": {"rootPath": ["ROOT_ID"], "excluded": []}}
    call("PUT", f"dashboard/{dashboard}", {"json_metadata": json.dumps({"positions": layout(charts), "native_filter_configuration": [language]})})


if __name__ == "__main__":
    main(*sys.argv[1:])
