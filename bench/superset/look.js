// Usage: look.js SUPERSET_URL FOLDER. Opens the dashboard in Chromium, filters it by a language, and drills to a chart's rows.
// It leaves a picture of each step in the folder, and in queries.json what each chart asked and was told.
const { writeFileSync } = require("node:fs");
const { chromium } = require("playwright-core");

const [superset, folder] = process.argv.slice(2);

async function main() {
  const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-quic", "--disable-gpu", "--disable-background-networking"] });
  const page = await browser.newPage({ viewport: { width: 1500, height: 1320 } });
  page.setDefaultTimeout(120_000);
  await page.route((url) => url.origin !== superset, (route) => route.abort());
  const queries = [];
  let step = "";
  page.on("response", async (response) => {
    if (/\/chart\/data|\/datasource\/samples/.test(response.url())) {
      const body = await response.json();
      const chart = response.request().postDataJSON()?.form_data?.slice_id;
      const results = [body.result ?? { error: body.message ?? body.error }].flat();
      queries.push(...results.map(({ query, error, data }) => ({ step, chart, sql: query, error, rows: data?.length })));
    }
  });
  async function picture(name, act) {
    step = name;
    await act();
    await page.waitForTimeout(2000);
    await page.waitForFunction("!document.querySelector('img.loading')");
    await page.waitForTimeout(2000);
    await page.screenshot({ path: `${folder}/${name}.png` });
  }

  try {
    await page.goto(`${superset}/login/`);
    await page.fill("#username", "analyst");
    await page.fill("#password", "analyst");
    await page.keyboard.press("Enter");
    await page.waitForURL(/welcome/);
    const open = async () => {
      await page.goto(`${superset}/superset/dashboard/crawl/`);
      await page.getByText("Latest 5xx").waitFor();
    };
    await picture("first", open);
    // A sum is refused until its column has been scanned.
    await page.waitForTimeout(60_000);
    await picture("all", open);
    await picture("filtered", async () => {
      await page.locator(".ant-select-selector").first().click();
      await page.keyboard.type("fi");
      await page.locator(".ant-select-item-option", { hasText: /^fi$/ }).click();
      await page.getByRole("button", { name: "Apply filters" }).click();
    });
    await picture("drill", async () => {
      await page.locator(".pvtVal").first().click({ button: "right" });
      await page.getByText("Drill to detail by").hover();
      await page.getByRole("menuitem", { name: "Drill to detail by all" }).click();
    });
  } finally {
    writeFileSync(`${folder}/queries.json`, JSON.stringify(queries, null, 1));
    await browser.close();
  }
}

main();
