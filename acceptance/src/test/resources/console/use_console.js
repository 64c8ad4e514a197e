// Uses the console at the given address as a person would. ConsoleTest has made the table.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { chromium } = require("playwright-core");

async function use(page, address) {
  const strayRequests = [];
  const errors = [];
  page.on("request", (request) => request.url().startsWith(address) || strayRequests.push(request.url()));
  page.on("pageerror", (error) => errors.push(error));
  page.setDefaultTimeout(120_000);
  await page.goto(address);

  const card = page.locator("section", { hasText: "Samples of <b>console</b>" });
  await card.getByText("ready", { exact: true }).nth(1).waitFor();
  await card.getByText("Age of the watermark").waitFor();
  // About half of the table's 3,000 rows, and a tenth.
  await card.locator("tr", { hasText: "50%" }).getByText(/^1,[45]\d\d$/).waitFor();
  await card.locator("tr", { hasText: "10%" }).getByText(/^[23]\d\d$/).waitFor();
  await page.locator("#nodes").getByText("sample-2").waitFor();
  await page.locator("#tablets").getByText("<b>console</b>").waitFor();

  await card.getByRole("button", { name: "Audit now" }).click();
  await card.getByText(/10%: 0 wrong of \d+; 50%: 0 wrong/).waitFor();

  const run = async (sql) => {
    await page.locator("#sql").fill(sql);
    await page.getByRole("button", { name: "Run" }).click();
  };
  await run("SELECT count(*) FROM console_view");
  await page.locator("#answer .legend").waitFor();
  assert.match(await page.locator("#answer .legend").textContent(), /^● 50% sample, \d+ ms● 10% sample, \d+ ms$/);
  await run("SELECT count(*) FROM console_unsampled");
  await page.locator("#answer").getByText("No ready sample can answer for console_unsampled").waitFor();
  await run("SELECT count(*) FROM minitable.tablets");
  await page.locator("#answer").getByText("Answer: 1 row").waitFor();

  await page.getByLabel("Also read the whole source").check();
  await run('SELECT label, count(*), minitable_low(count(*)), minitable_high(count(*)) FROM "<b>console</b>" GROUP BY 1');
  await page.locator("#answer svg").waitFor();
  assert.deepEqual(await page.locator("#answer .bad").allTextContents(), []);
  assert.equal(await page.locator("#answer circle").count(), 12, "three labels, at the automatic rate, two others and the source");
  assert.match(await page.locator("#answer svg").textContent(), /<img src=x>1: 1000 \(1000 to 1000\)/);

  await page.locator("#histograms figcaption").getByText(/^Panel time: p50 /).waitFor();
  await page.locator("#histograms figcaption").getByText(/^Answer age: p50 /).waitFor();

  await run('SELECT "<i>nothing</i>"');
  await page.locator("#answer").getByText('column "<i>nothing</i>" does not exist').waitFor();

  await page.getByRole("button", { name: "Latest" }).click();
  await page.locator("#panels tr", { hasText: 'FROM "<b>console</b>" GROUP BY 1' }).getByText("auto", { exact: true }).waitFor();

  assert.equal(await page.locator("b, i, img").count(), 0, "no stored text became markup");
  assert.deepEqual([strayRequests, errors], [[], []]);
}

(async () => {
  const executablePath = execFileSync("sh", ["-c", "command -v chromium"]).toString().trim();
  const browser = await chromium.launch({ executablePath });
  try {
    await use(await browser.newPage(), process.argv[2]);
  } finally {
    await browser.close();
  }
  console.log("passed");
})();
