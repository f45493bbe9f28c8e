// Opens the pages that .ci/report has written under TIERCERT_PAGES in the browser at CHROMIUM, and saves a
// screenshot beside each.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { chromium } from "playwright-core";

const SCREENS = [
  { width: 1280, colorScheme: "light" },
  { width: 360, colorScheme: "dark" },
];
const SWEEP_SECTIONS = ["finality", "time", "stages", "transactions", "cost", "quorum", "method"];
const PAGES = {
  "synthetic/report.html": [...SWEEP_SECTIONS, "bad-shares", "timeouts", "setups"],
  "synthetic/run0/report.html": ["finality", "timeouts", "method"],
  "real/report.html": SWEEP_SECTIONS,
  "real/runs/batch-0008-seed1/report.html": ["finality", "stages", "transactions", "cost", "method"],
};

const getPath = (name) => join(process.env.TIERCERT_PAGES, name);
const browser = await chromium.launch({ executablePath: process.env.CHROMIUM, args: ["--disable-quic"] });
after(() => browser.close());

/** Opens a file, and fails if it loads another resource or logs an error. */
async function openPage(name, { width, colorScheme } = SCREENS[0]) {
  const page = await browser.newPage({ viewport: { width, height: 800 }, colorScheme, offline: true });
  const url = pathToFileURL(getPath(name)).href;
  const problems = [];
  page.on("request", (request) => request.url() === url || problems.push(request.url()));
  page.on("console", (message) => problems.push(message.text()));
  await page.goto(url);
  assert.deepEqual(problems, []);
  return page;
}

/** Runs in the page. Returns the labels that leave their chart or overlap another. */
function listUnreadableLabels() {
  const isOverlapping = (a, b) =>
    a.left < b.right && b.left < a.right && a.top + 2 < b.bottom && b.top + 2 < a.bottom;
  return [...document.querySelectorAll("svg")].flatMap((chart) => {
    const frame = chart.getBoundingClientRect();
    const labels = [...chart.querySelectorAll("text")].map((text) => [
      text.textContent,
      text.getBoundingClientRect(),
    ]);
    const isUnreadable = ([, box]) =>
      box.left < frame.left - 1 ||
      box.right > frame.right + 1 ||
      labels.some(([, other]) => other !== box && isOverlapping(box, other));
    return labels.filter(isUnreadable).map(([text]) => text);
  });
}

for (const [name, sections] of Object.entries(PAGES)) {
  for (const screen of SCREENS) {
    test(`${name} is complete and legible at ${screen.width} px`, async () => {
      const page = await openPage(name, screen);
      await page.screenshot({ path: getPath(`${name}-${screen.width}.png`), fullPage: true });
      await page.$$eval("details", (all) => all.forEach((details) => (details.open = true)));
      for (const section of sections) {
        assert.ok(await page.isVisible(`section#${section}`), `section ${section} is not visible`);
      }
      assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), screen.width);
      assert.deepEqual(await page.evaluate(listUnreadableLabels), []);
      assert.doesNotMatch(await page.innerHTML("body"), /NaN|\binf\b/);
      assert.equal(await page.locator("script").count(), 0);
    });
  }
}

for (const directory of ["synthetic", "real"]) {
  test(`the ${directory} report opens with the answer of report.json`, async () => {
    const { verdict } = JSON.parse(readFileSync(getPath(`${directory}/report.json`)));
    for (const screen of SCREENS) {
      const answer = (await openPage(`${directory}/report.html`, screen)).locator("#verdict .answer");
      assert.equal(await answer.textContent(), verdict.answer);
      assert.ok((await answer.boundingBox()).y < 400);
    }
  });

  test(`the ${directory} curve is a valid SVG document`, async () => {
    const page = await openPage(`${directory}/finality.svg`);
    assert.equal(await page.locator("parsererror").count(), 0);
    assert.ok((await page.locator("circle").count()) > 0);
    assert.deepEqual(await page.evaluate(listUnreadableLabels), []);
    await page.screenshot({ path: getPath(`${directory}/finality.png`) });
  });
}

test("markup in a scenario's name is shown as text", async () => {
  const page = await openPage("synthetic/run0/report.html");
  assert.match(await page.innerText("h1"), /<script>alert\(1\)<\/script>/);
});

test("a click shows the figures of another setup", async () => {
  const setup = (await openPage("synthetic/report.html")).locator(".setup").first();
  assert.equal(await setup.locator("table").first().isVisible(), false);
  await setup.locator("summary").first().click();
  assert.equal(await setup.locator("table").first().isVisible(), true);
});
