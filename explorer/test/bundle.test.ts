import { ok } from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { build, PAGE } from "../build.js";

test("the committed page is what its sources build", () => {
  ok(readFileSync(PAGE, "utf8") === build(), "run `npm run build -w explorer`, and commit the result");
});
