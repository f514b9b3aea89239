// Running a part of a benchmark in a browser.

import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { fileURLToPath } from "node:url";
import { build } from "esbuild";
import { launch } from "../../../explorer/test/browser.js";

/** The value of `expression` in a page that has the exports of this folder's `file` as `bench`, and can fetch `/data`. */
export async function inChromium<T>(file: string, expression: string, data?: Uint8Array): Promise<T> {
  const entryPoints = [fileURLToPath(new URL(file, import.meta.url))];
  const { outputFiles } = await build({ entryPoints, bundle: true, write: false, globalName: "bench" });
  const server = createServer(({ url }, response) =>
    response.writeHead(200, { "content-type": "text/html" }).end(url === "/data" ? data : ""),
  );
  await once(server.listen(0, "127.0.0.1"), "listening");
  const browser = await launch();
  try {
    const page = await browser.newPage();
    await page.goto(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);
    await page.addScriptTag({ content: outputFiles[0]?.text });
    return await page.evaluate(expression);
  } finally {
    await browser.close();
    server.close();
  }
}
