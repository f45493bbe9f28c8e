// Opens the pages that .ci/report has written under TIERCERT_PAGES in the browser at CHROMIUM, and saves a
// screenshot and a PDF beside each.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, test } from "node:test";
import { pathToFileURL } from "node:url";
import { chromium } from "playwright-core";

const SCREENS = [
  { width: 1280, colorScheme: "light" },
  { width: 360, colorScheme: "dark" },
  // The narrowest screen on which tables keep their columns, and a tablet.
  { width: 961, colorScheme: "light" },
  { width: 820, colorScheme: "light" },
];
/** The width of A4 paper between margins of 1 cm. */
const PAPER = { width: 718, colorScheme: "light" };
const SWEEP_SECTIONS = ["finality", "time", "stages", "transactions", "cost", "quorum", "runs", "method"];
const EXPERIMENT_SECTIONS = ["backlog", "bad-shares", "timeouts", "changes", "peak", "region-loss"];
const PAGES = {
  "synthetic/report.html": [...SWEEP_SECTIONS, ...EXPERIMENT_SECTIONS, "setups"],
  "synthetic/run0/report.html": ["finality", "timeouts", "method"],
  "real/report.html": [...SWEEP_SECTIONS, ...EXPERIMENT_SECTIONS],
  "published/report.html": [...SWEEP_SECTIONS, ...EXPERIMENT_SECTIONS],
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

/** Runs in the page. Returns the table cells that are hidden, or that lie outside their table's frame. */
function listInvisibleCells() {
  const isVisible = (cell) =>
    cell.checkVisibility() &&
    cell.getBoundingClientRect().right <= cell.closest(".table").getBoundingClientRect().right + 1;
  return [...document.querySelectorAll("td")].filter((cell) => !isVisible(cell)).map((cell) => cell.dataset.label);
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
      assert.deepEqual(await page.evaluate(listInvisibleCells), []);
      assert.doesNotMatch(await page.innerHTML("body"), /NaN|\binf\b/);
      assert.equal(await page.locator("script").count(), 0);
    });
  }

  test(`${name} prints every table, also the collapsed ones`, async () => {
    const page = await openPage(name, PAPER);
    assert.ok((await page.locator("td").count()) > 0);
    await page.emulateMedia({ media: "print" });
    assert.deepEqual(await page.evaluate(listInvisibleCells), []);
    const countPages = async (path) =>
      (await page.pdf({ path, format: "A4" })).toString("latin1").match(/\/Type \/Page\b/g).length;
    const pageCount = await countPages(getPath(`${name}.pdf`));
    await page.$$eval("details", (all) => all.forEach((details) => (details.open = true)));
    assert.equal(await countPages(), pageCount);
  });
}

/** Returns the rows of the first table that `selector` matches, each with its `name` and its cells by column. */
function readTable(page, selector) {
  const readRows = (table) =>
    [...table.tBodies[0].rows].map((row) =>
      Object.fromEntries(
        [...row.cells].reverse().map((cell) => [cell.tagName === "TH" ? "name" : cell.dataset.label, cell.textContent]),
      ),
    );
  return page.locator(`${selector} table`).first().evaluate(readRows);
}

/** Returns every match of `pattern` in the texts that `selector` matches, and fails if there is none. */
async function findMatches(page, selector, pattern) {
  const texts = await page.locator(selector).allTextContents();
  const matches = [...texts.join("\n").matchAll(pattern)];
  assert.ok(matches.length > 0, `${selector} has no match of ${pattern}`);
  return matches.map((match) => match.slice(1));
}

/** Returns a count, or a time in milliseconds. A timeout is `null`, as in report.json. */
function parseFigure(text) {
  return text.includes("timeout") ? null : parseFloat(text.replaceAll(",", "")) * (/ s\b/.test(text) ? 1000 : 1);
}

/** The page keeps three significant digits. */
function assertRounded(text, expected) {
  const actual = parseFigure(text);
  assert.ok(actual === expected || Math.abs(actual - expected) <= 0.005 * expected, `${text} is not ${expected}`);
}

const findRow = (rows, mode, size) => rows.find((row) => row.name === mode && row.Validators === size);

for (const directory of ["synthetic", "real"]) {
  test(`each latency of the ${directory} report is the same wherever it appears`, async () => {
    const page = await openPage(`${directory}/report.html`);
    const { points } = JSON.parse(readFileSync(getPath(`${directory}/report.json`))).setups[0];
    const [columns, ...records] = readFileSync(getPath(`${directory}/report.csv`), "utf8")
      .split("\n")
      .map((line) => line.split(","));
    for (const [level, tableNumber] of [["preliminary", 2], ["full", 1], ["saved", 3]]) {
      const rows = await readTable(page, `#finality details:nth-of-type(${tableNumber})`);
      assert.equal(rows.length, points.length);
      for (const [index, row] of rows.entries()) {
        for (const [column, key] of [["p50", "p50"], ["p99", "p99"], ["Slowest", "max"]]) {
          assertRounded(row[column], points[index].latency_ms[level][key]);
          assertRounded(row[column], parseFigure(records[index][columns.indexOf(`${level}_${key}_ms`)]));
        }
        assert.equal(parseFigure(row.Rounds), points[index].rounds);
        assert.equal(row.p99.endsWith("†"), points[index].rounds < 300);
      }
      const markers = `#finality details:nth-of-type(${tableNumber}) circle title`;
      for (const [mode, size, value] of await findMatches(page, markers, /(\w+) p99 at (\S+): (\S+)/g)) {
        assertRounded(findRow(rows, mode, size).p99, parseFigure(value));
      }
    }

    const [finality, payments] = [await readTable(page, "#finality"), await readTable(page, "#transactions")];
    const reason = /In (\w+) mode with (\S+) validators, the p99 time to finality is (.+?), (?:within|above)/g;
    for (const [mode, size, value] of await findMatches(page, "#verdict li", reason)) {
      assert.equal(parseFigure(value), parseFigure(findRow(finality, mode, size).p99));
      const pattern = new RegExp(`of (\\S+) rounds in ${mode} mode`, "g");
      assert.deepEqual(await findMatches(page, "#confidence", pattern), [[findRow(finality, mode, size).Rounds]]);
    }
    const tile = /Finality p99 at (\S+), (\w+)\n(.+)\n(.+) with (\S+)/g;
    for (const [size, mode, value, halfValue, halfSize] of await findMatches(page, ".tile > *", tile)) {
      assert.deepEqual([value, halfValue], [size, halfSize].map((own) => findRow(finality, mode, own).p99));
    }
    for (const [size, mode, value] of await findMatches(page, ".tile > *", /Payment p99 at (\S+), (\w+)\n(.+)/g)) {
      assert.equal(value, findRow(payments, mode, size).p99);
    }
    for (const [index, column] of ["p50", "p99"].entries()) {
      const markers = `#transactions figure:nth-of-type(${index + 1}) circle title`;
      for (const [mode, size, value] of await findMatches(page, markers, /(\w+) at (\S+): (\S+)/g)) {
        assertRounded(findRow(payments, mode, size)[column], parseFigure(value));
      }
    }
    for (const row of await readTable(page, "#method details")) {
      assert.equal(row["Full p50"], findRow(finality, row.name, row.Validators).p50);
    }
    const saved = (await readTable(page, "#stages")).at(-1);
    for (const [label, value] of await findMatches(page, "#stages .bars > span", /(.+)\n(.+)/g)) {
      assert.equal(value, saved[label].split(" / ")[0]);
    }
  });

  test(`the ${directory} report's conclusions on costs and regions agree with their other mentions`, async () => {
    const page = await openPage(`${directory}/report.html`);
    const costs = await readTable(page, "#cost");
    const names = [
      "cluster's CPU",
      "cluster's bandwidth",
      "Mean validator's CPU",
      "Mean validator's memory",
      "Busiest validator's CPU",
      "Busiest validator's bandwidth",
    ];
    assert.deepEqual(
      (await findMatches(page, "#cost .conclusion", /(\S+×)/g)).flat(),
      names.map((name) => costs.find((row) => row.name.includes(name)).Change),
    );
    assert.equal(await page.textContent('#facts a[href="#quorum"]'), await page.textContent("#quorum .conclusion"));
  });
}

test("the conclusion on each failure agrees with its table", async () => {
  const page = await openPage("synthetic/report.html");
  const readConclusion = async (section, pattern) => (await findMatches(page, `${section} .conclusion`, pattern))[0];
  assert.deepEqual(
    await readConclusion("#backlog", /wait (?:up to )?(.+) for finality, against (.+) with/g),
    (await readTable(page, "#backlog")).map((row) => row["Longest wait seen"]),
  );
  const [rate, senders, ...ratios] = await readConclusion("#bad-shares", /(\S+) bad shares from (\w+).* (\S+×).* (\S+×)/g);
  const costs = (await readTable(page, "#bad-shares")).filter((row) => row["Bad shares"] === rate && row.Senders === senders);
  assert.deepEqual(
    ratios,
    ["failure", "cure"].map((role) => costs.find((row) => row.name.startsWith(role))["Against a clean run"]),
  );
  const [p99, timeouts] = await readConclusion("#timeouts", /p99 of (.+) for runs in which (.+) rounds/g);
  const [rows, finality] = [await readTable(page, "#timeouts"), await readTable(page, "#finality")];
  assert.ok(rows.some((row) => row["Failure: p99 without timeouts"] === p99 && row.Timeouts === timeouts));
  for (const row of rows.filter((row) => row.Setup === "1")) {
    const other = findRow(finality, row.name, row.Validators);
    assert.equal(row.Timeouts, `${other.Timeouts} of ${other.Rounds}`);
  }
});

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

test("only a section without runs says so", async () => {
  const listMissing = async (name) =>
    (await openPage(name)).$$eval(".missing", (notes) => notes.map((note) => note.closest("section").id).sort());
  assert.deepEqual(await listMissing("synthetic/report.html"), []);
  assert.deepEqual(await listMissing("real/report.html"), [...EXPERIMENT_SECTIONS, "finality"].sort());
});

test("a narrow table shows the heading of its first column", async () => {
  const cell = (await openPage("synthetic/report.html", SCREENS[1])).locator("#finality tbody th").first();
  assert.equal(await cell.evaluate((element) => getComputedStyle(element, "::before").content), '"Mode"');
});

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
