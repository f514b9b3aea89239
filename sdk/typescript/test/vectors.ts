import { readFileSync } from "node:fs";
import { Network, TallylineError } from "@tallyline/sdk";

export const read = (file: string) =>
  readFileSync(new URL(`../../../vectors/${file}`, import.meta.url), "utf8");

export const network = Network.fromToml(read("network.toml"));

export const cases = (file: string) =>
  read(file)
    .trim()
    .split("\n")
    .map((line) => JSON.parse(line));

/** What `work` gives, or the code that it refuses with. Any other exception fails the test. */
export function outcome<T>(work: () => T): T | { error: string } {
  try {
    return work();
  } catch (error) {
    if (error instanceof TallylineError) return { error: error.code };
    throw error;
  }
}

/** The network, with archives that have these link keys. */
export function withArchives(keys: string[]): Network {
  const archives = keys.map((key) => `[[archives]]\nname = "archive"\nlink_key = "${key}"\nhttp = ""\n`);
  return Network.fromToml([read("network.toml").replace(/^archives = .*$/m, ""), ...archives].join("\n"));
}
