import { deepEqual, equal, ok, rejects } from "node:assert/strict";
import { spawn } from "node:child_process";
import { createHash } from "node:crypto";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, renameSync, rmSync, statSync, writeFileSync } from "node:fs";
import { appendFile, type FileHandle, link, open, symlink, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { type TestContext, test } from "node:test";
import { FileJournal } from "@tallyline/sdk/node";
import { JournalWriter } from "../src/journal/journal.js";
import { lock } from "../src/journal/lock.js";
import { ACCOUNT } from "./device.js";
import { cases, network } from "./vectors.js";

const ENTRIES = [{ sale: 1 }, { outcome: "paid" }, { sale: 2 }];

function newPath(t: TestContext): string {
  const folder = mkdtempSync(join(tmpdir(), "tallyline-journal-"));
  t.after(() => rmSync(folder, { recursive: true }));
  // Longer than the path of a socket may be.
  return join(folder, "long".repeat(30), "journal");
}

/** Reads the journal, and then adds to it. */
async function visit(path: string, entries: object[] = []): Promise<object[]> {
  const writer = new JournalWriter<object>(await FileJournal.open(path));
  try {
    const found = await writer.read();
    for (const entry of entries) await writer.write(entry);
    return found;
  } finally {
    await writer.close();
  }
}

test("a journal with any byte changed, or its end zeroed, is refused and left as it is", async (t) => {
  const path = newPath(t);
  for (const entry of ENTRIES) await visit(path, [entry]);
  const whole = readFileSync(path);
  const flipped = [...whole.keys()].map((at) => whole.map((byte, index) => (index === at ? byte ^ 1 : byte)));
  const zeroed = [...whole.keys()].map((at) => Buffer.from(whole).fill(0, at));
  for (const spoiled of [...flipped, ...zeroed]) {
    writeFileSync(path, spoiled);
    await rejects(visit(path), { code: "damaged_journal" });
    ok(readFileSync(path).equals(spoiled));
  }
  writeFileSync(path, whole);
  deepEqual(await visit(path), ENTRIES);
});

test("the entries that come during one write share the next, and each is recalled", async (t) => {
  const path = newPath(t);
  const journal = await FileJournal.open(path);
  const [writer, writes] = [new JournalWriter<object>(journal), t.mock.method(journal, "appendAll")];
  await writer.read();
  const entries = Array.from({ length: 100 }, (_, sale) => ({ sale }));
  await Promise.all(entries.map((entry) => writer.write(entry)));
  deepEqual([writes.mock.callCount(), await writer.recall(57)], [1, entries[57]]);
  await writer.close();
  deepEqual(await visit(path), entries);
});

test("no line is acknowledged into a file that was removed or renamed over", async (t) => {
  const renameOver = (path: string) => {
    writeFileSync(`${path}.copy`, readFileSync(path));
    renameSync(`${path}.copy`, path);
  };
  for (const lose of [renameOver, rmSync, (path: string) => renameSync(path, `${path}.moved`)]) {
    const path = newPath(t);
    const journal = await FileJournal.open(path);
    try {
      await journal.read();
      await journal.append("first");
      lose(path);
      for (const line of ["second", "third"]) await rejects(journal.append(line), { code: "in_use" });
    } finally {
      await journal.close();
    }
  }
});

test("a journal of any kind with a line missing, repeated or moved is refused", async () => {
  const over = (lines: string[]) =>
    new JournalWriter<object>({
      read: async () => lines,
      append: async (line) => void lines.push(line),
      close: async () => {},
    });
  const lines: string[] = [];
  const writer = over(lines);
  for (const entry of ENTRIES) await writer.write(entry);
  deepEqual(await over(lines).read(), ENTRIES);
  for (const order of ["12", "02", "0112", "021"]) {
    const shuffled = [...order].map((index) => lines[Number(index)] ?? "");
    await rejects(over(shuffled).read(), { code: "damaged_journal" });
  }
});

test("a journal that is longer than any string opens", async (t) => {
  const [path, count, line] = [newPath(t), 530, `é${"x".repeat(2 ** 20)}`];
  await visit(path);
  const file = await open(path, "a");
  for (let written = 0; written < count; written++) await file.appendFile(`${line}\n`);
  await file.close();
  const journal = await FileJournal.open(path);
  const lines = await journal.read().finally(() => journal.close());
  equal(lines.filter((read) => read === line).length, count);
});

test("an entry that is recalled comes from the disk, and is checked again", async (t) => {
  const path = newPath(t);
  await visit(path, ENTRIES.slice(0, 2));
  const [writer, recalls] = [new JournalWriter<object>(await FileJournal.open(path)), [] as number[]];
  await writer.scan((entry) => recalls.push(writer.keep(entry)));
  for (const entry of ENTRIES.slice(2)) {
    void writer.write(entry);
    recalls.push(writer.keep(entry));
  }
  const recallAll = () => Promise.all(recalls.map((line) => writer.recall(line)));
  deepEqual(await recallAll(), ENTRIES);
  writeFileSync(path, readFileSync(path, "utf8").replace("paid", "laid"));
  await rejects(recallAll(), { code: "damaged_journal" });
  await writer.close();
});

test("a till opens with more receipts than its heap could hold", async (t) => {
  const [path, lines] = [newPath(t), [] as string[]];
  const append = async (line: string) => void lines.push(`${line}\n`);
  const writer = new JournalWriter(
    { read: async () => [], append, close: async () => {} },
    `a till of ${ACCOUNT} on network ${network.id}`,
  );
  const payment = Buffer.from(cases("payments.jsonl")[0].bytes, "hex").toString("base64");
  const proof = "x".repeat(100_000);
  let digest = "0".repeat(32);
  for (let number = 0; number < 1000; number++) {
    const id = String(number).padStart(64, "0");
    await writer.write({ id, payment, proof });
    digest = createHash("sha256")
      .update(digest + id, "hex")
      .digest("hex")
      .slice(0, 32);
  }
  const mark = `1000-${digest}`;
  await visit(path);
  await writeFile(path, lines);
  const program = `
    const [sdk, node, fs] = await Promise.all(["@tallyline/sdk", "@tallyline/sdk/node", "node:fs"].map((it) => import(it)));
    const network = sdk.Network.fromToml(fs.readFileSync("../../vectors/network.toml", "utf8"));
    const account = "${ACCOUNT}";
    const journal = await node.FileJournal.open(process.argv[1]);
    await sdk.Till.open({ network, account, archives: ["http://127.0.0.1:1"], journal, from: "${mark}" });
    process.exit(0);`;
  const options = ["--max-old-space-size=64", "--input-type=module", "--eval", program, path];
  deepEqual(await once(spawn(process.execPath, options, { stdio: "ignore" }), "exit"), [0, null]);
});

test("the lock lasts just as long as its holder, whatever the claim is called", async (t) => {
  const path = newPath(t);
  const program = `
    await (await import("@tallyline/sdk/node")).FileJournal.open(process.argv[1]);
    console.log("open");
    setInterval(() => {}, 1000);`;
  const holder = spawn(process.execPath, ["--input-type=module", "--eval", program, path]);
  t.after(() => holder.kill("SIGKILL"));
  await once(holder.stdout, "data");
  const claimAs = (name: string) =>
    renameSync(join(`${path}.lock`, readdirSync(`${path}.lock`)[0] ?? ""), join(`${path}.lock`, name));

  // In another container, the holder's id is this process's too.
  claimAs(`${process.pid}-0`);
  holder.kill("SIGSTOP");
  await rejects(visit(path), { code: "in_use" });

  // After a reboot, the dead holder's id is a live process's.
  holder.kill("SIGKILL");
  await once(holder, "exit");
  claimAs(`${process.ppid}-0`);
  deepEqual(await visit(path), []);
});

test("a journal has one lock by whichever symbolic link it is opened, even one made before it", async (t) => {
  const path = newPath(t);
  await visit(`${path}.other`);
  await symlink(path, `${path}.link`);
  const journal = await FileJournal.open(`${path}.link`);
  await rejects(visit(path), { code: "in_use" }).finally(() => journal.close());
});

test("any user can find out whether the lock's holder lives, so a claim that root left blocks nobody", async (t) => {
  const path = newPath(t);
  const journal = await FileJournal.open(path);
  const modes = readdirSync(`${path}.lock`).map(
    (claim) => statSync(join(`${path}.lock`, claim)).mode & 0o222,
  );
  await journal.close();
  deepEqual(modes, [0o222]);
});

test("of many that open a journal at once, at most one has it", async (t) => {
  const path = newPath(t);
  for (let round = 0; round < 30; round++) {
    const tries = await Promise.allSettled([...Array(4)].map(() => FileJournal.open(path)));
    const opened = tries.flatMap((it) => (it.status === "fulfilled" ? [it.value] : []));
    for (const it of tries) if (it.status === "rejected") equal(it.reason.code, "in_use");
    ok(opened.length <= 1);
    await opened[0]?.close();
  }
  await visit(path);
});

test("a journal has one lock by whichever hard link it is opened", async (t) => {
  const path = newPath(t);
  await visit(path, ENTRIES.slice(0, 1));
  await link(path, `${path}.link`);
  const journal = await FileJournal.open(path);
  await rejects(visit(`${path}.link`), { code: "in_use" }).finally(() => journal.close());
  await visit(`${path}.link`, ENTRIES.slice(1));
  deepEqual(await visit(path), ENTRIES);
});

test("a journal that something else has added to takes no more lines, and opens again", async (t) => {
  const path = newPath(t);
  await visit(`${path}.other`, ENTRIES);
  const writer = new JournalWriter<object>(await FileJournal.open(path));
  await writer.read();
  await appendFile(path, readFileSync(`${path}.other`));
  await rejects(writer.write({ sale: 3 }), { code: "in_use" }).finally(() => writer.close());
  deepEqual(await visit(path), ENTRIES);
});

test("a journal of a newer format is refused, and not even its torn end is changed", async (t) => {
  const path = newPath(t);
  const writer = new JournalWriter<object>(await FileJournal.open(path), "a wallet");
  await writer.read();
  await writer.write({ sale: 1 }).finally(() => writer.close());
  const whole = readFileSync(path, "utf8");
  for (const newer of [whole.replace(/"format":\d+/, '"format":99'), `${whole}0123 {"format":99}\n`]) {
    writeFileSync(path, `${newer}torn`);
    await rejects(visit(path), { code: "newer_format", message: /format 99/ });
    equal(readFileSync(path, "utf8"), `${newer}torn`);
  }
});

test("a journal survives a torn last line and a dead process's lock", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "tallyline-journal-"));
  t.after(() => rmSync(folder, { recursive: true }));
  const path = join(folder, "journal");
  for (const line of ["one", "two"]) {
    const journal = await FileJournal.open(path);
    await journal.read();
    await journal.append(line);
    await journal.close();
    await appendFile(path, "tor");
    writeFileSync(join(`${path}.lock`, `${process.pid}-0-predecessor`), "");
  }
  const journal = await FileJournal.open(path);
  deepEqual(await journal.read(), ["one", "two"]);
  await journal.close();
});

test("a journal survives a torn write of several lines, whichever of its bytes the disk kept", async (t) => {
  const path = newPath(t);
  await visit(path, ENTRIES.slice(0, 1));
  const [notes, saved] = [`${path}.length`, statSync(path).size];
  await visit(path, ENTRIES.slice(1));
  const whole = readFileSync(path);
  for (let lost = saved; lost < whole.length; lost += 7) {
    writeFileSync(path, Buffer.from(whole).fill(0, lost, Math.min(lost + 7, whole.length)));
    renameSync(join(notes, readdirSync(notes).join()), join(notes, String(saved)));
    const kept = ENTRIES.slice(0, lost > whole.indexOf("\n", saved) ? 2 : 1);
    deepEqual(await visit(path, [{ sale: 3 }]), kept);
    deepEqual(await visit(path), [...kept, { sale: 3 }]);
  }
});

test("the lines of format 1 stay as they are, and are read apart from those that follow", async (t) => {
  for (const first of [{ owner: "a wallet" }, { format: 1, owner: "a wallet" }]) {
    const path = newPath(t);
    await visit(path, [first, ...ENTRIES]);
    const [before, expected] = [readFileSync(path), ENTRIES.map((old): unknown => ({ old }))];
    for (const entry of [{ new: 1 }, { new: 2 }, { new: 3 }]) {
      const [writer, seen] = [new JournalWriter(await FileJournal.open(path), "a wallet"), [] as unknown[]];
      await writer.scan(
        (it) => seen.push(it),
        (old) => [{ old }],
      );
      deepEqual(seen, expected);
      await writer.write(entry).finally(() => writer.close());
      expected.push(entry);
    }
    ok(readFileSync(path).subarray(0, before.length).equals(before));
  }
});

test("a lock on a file that has been removed keeps nobody from a new one", async (t) => {
  const folder = mkdtempSync(join(tmpdir(), "tallyline-journal-"));
  t.after(() => rmSync(folder, { recursive: true }));
  // Most file systems give a new file the number of one that has just gone.
  for (let number = 0; number < 30; number++) {
    const path = join(folder, String(number));
    await writeFile(path, "");
    t.after(await lock(path));
    rmSync(path);
  }
});

/** What every open file shares, so that a test can act between a journal's system calls. */
async function fileMethods(): Promise<FileHandle> {
  const file = await open(tmpdir(), "r");
  await file.close();
  return Object.getPrototypeOf(file);
}

test("damage to a saved line does not pass for a torn write after a power cut", async (t) => {
  const [path, methods] = [newPath(t), await fileMethods()];
  await visit(path);
  const [notes, { sync }] = [`${path}.length`, methods];
  let durable = readdirSync(notes);
  t.mock.method(methods, "sync", async function (this: FileHandle) {
    if ((await this.stat()).ino === statSync(notes).ino) durable = readdirSync(notes);
    return sync.call(this);
  });
  await visit(path, ENTRIES);
  renameSync(join(notes, readdirSync(notes).join()), join(notes, durable.join()));
  writeFileSync(path, readFileSync(path).fill(0, statSync(path).size - 5));
  await rejects(visit(path), { code: "damaged_journal" });
});

test("a line that loses a race with a writer that no lock reaches is refused, and taken back", async (t) => {
  const [path, methods] = [newPath(t), await fileMethods()];
  await visit(`${path}.other`, ENTRIES);
  const writer = new JournalWriter<object>(await FileJournal.open(path));
  await writer.read();
  t.mock.method(methods, "appendFile", (line: string) =>
    appendFile(path, readFileSync(`${path}.other`) + line),
  );
  await rejects(writer.write({ sale: 3 }), { code: "in_use" }).finally(() => writer.close());
  deepEqual(await visit(path), ENTRIES);
});

test("a line that another machine overwrites is not acknowledged", async (t) => {
  const [path, methods] = [newPath(t), await fileMethods()];
  const journal = await FileJournal.open(path);
  await journal.read();
  t.mock.method(methods, "appendFile", () => writeFile(path, "hers\n"));
  await rejects(journal.append("ours"), { code: "in_use" }).finally(() => journal.close());
});

test("a journal that another machine has taken over saves nothing more", async (t) => {
  const path = newPath(t);
  const journal = await FileJournal.open(path);
  await journal.read();
  // From there, this process looks dead.
  for (const claim of readdirSync(`${path}.lock`)) rmSync(join(`${path}.lock`, claim));
  await rejects(journal.append("ours"), { code: "in_use" }).finally(() => journal.close());
  deepEqual(readFileSync(path, "utf8"), "");
});

test("a late write of the machine from which a journal was taken lands on no saved line", async (t) => {
  const path = newPath(t);
  await visit(path);
  writeFileSync(join(`${path}.lock`, "hostboot-1234567"), "");
  const hers = await open(path, "r+");
  await visit(path, ENTRIES);
  await hers.write("hers\n", 0).finally(() => hers.close());
  deepEqual(await visit(path), ENTRIES);
});
