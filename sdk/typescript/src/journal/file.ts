// A journal in a file, for Node. With its lock and its index, it is the only part of the SDK that browsers cannot load.

import { closeSync, createReadStream, openSync, readSync, writeFileSync } from "node:fs";
import {
  copyFile,
  type FileHandle,
  mkdir,
  open,
  readdir,
  readFile,
  realpath,
  rename,
  rm,
  stat,
  writeFile,
} from "node:fs/promises";
import { dirname, join, resolve } from "node:path";
import { ensure } from "../error.js";
import { damaged, type Journal } from "./journal.js";
import { type Lock, lock } from "./lock.js";
import { RowFiles } from "./row-files.js";
import type { JournalIndex } from "./rows.js";

const NEWLINE = 10;
/** So much of a line has its checksum, which covers every line before it too. */
const LINE_START_BYTES = 16;

/** What an index covers: so many lines, of which the last lies from `start` to `end`, and `begins` like this. */
type Covered = { kind: string; lines: number; start: number; end: number; begins: string; note: string };

/** What each open journal saves as the program exits, by the file that it goes to. */
const exitNotes = new Map<string, () => string>();

function saveExitNotes(status: number): void {
  for (const [path, note] of status === 0 ? exitNotes : []) {
    try {
      const text = note();
      if (text) writeFileSync(path, text, { mode: 0o600 });
    } catch {
      // The next run then takes this one to have been killed, which is safe.
    }
  }
}

export class FileJournal implements Journal {
  #length = 0;
  /** Where the lines start that the index does not cover, and then where the last one ends. */
  #edges = [0];
  #covered = 0;
  #kind = "";
  #isClosed = false;
  readonly #rows: RowFiles<Covered>;

  private constructor(
    private readonly path: string,
    private readonly file: FileHandle,
    private readonly unlock: Lock,
    readonly identity: string,
  ) {
    this.#rows = new RowFiles(`${path}.index`);
  }

  /** Opens or makes the file. It throws `in_use` while another process of this machine has it open, and takes it from one on another. */
  static async open(name: string): Promise<FileJournal> {
    await makeFolderDurably(dirname(resolve(name)));
    // The lock and the notes lie beside the file itself, whichever link leads there. Only a file that exists has a real path.
    await (await open(name, "a", 0o600)).close();
    const path = await realpath(name);
    const unlock = await lock(path);
    try {
      // The new file needs a lock of its own.
      if (await renewIfUnsafe(path, unlock)) return await unlock().then(() => FileJournal.open(path));
      const file = await open(path, "a+", 0o600);
      await syncFolder(dirname(path));
      const { ino, birthtimeNs } = await file.stat({ bigint: true });
      return new FileJournal(path, file, unlock, `${ino}-${birthtimeNs}`);
    } catch (error) {
      await unlock();
      throw error;
    }
  }

  get index(): JournalIndex {
    return {
      resume: (kind) => this.#resume(kind),
      get: (key) => this.#rows.get(key),
      file: (lines, note, rows) => this.#file(lines, note, rows),
    };
  }

  async read(): Promise<string[]> {
    const lines: string[] = [];
    if (this.#covered > 0) await readLines(this.path, 0, (line) => lines.push(line));
    else await this.scan((line) => lines.push(line));
    return lines;
  }

  async scan(visit: (line: string) => void): Promise<void> {
    const noted = await notedLengths(this.path);
    const saved = noted.length > 0 ? Math.max(...noted) : Infinity;
    const { edges, size } = await readLines(this.path, this.#edges[0] ?? 0, visit, saved);
    const whole = edges.at(-1) ?? 0;
    if (noted.some((length) => whole < length && length <= size)) {
      throw damaged(`${this.path} has lost the end of a line that was saved`);
    }
    // The rest was never acknowledged, so nothing was done on the strength of it.
    await this.file.truncate(whole);
    // What a killed predecessor wrote may not have reached the disk.
    await this.file.datasync();
    await mkdir(notes(this.path), { recursive: true });
    await writeFile(note(this.path, whole), "");
    for (const length of noted) if (length !== whole) await rm(note(this.path, length));
    [this.#length, this.#edges] = [whole, edges];
  }

  async line(index: number): Promise<string> {
    const at = index - this.#covered;
    const edges =
      at < 0 ? this.#rows.get(`line ${index}`)?.split(" ").map(Number) : this.#edges.slice(at, at + 2);
    const [start = 0, end = start + 1] = edges ?? [];
    return this.#text(start, end - start - 1);
  }

  append(line: string): Promise<void> {
    return this.appendAll([line]);
  }

  async appendAll(lines: readonly string[]): Promise<void> {
    // No lock reaches a process that is in another container and has another name for the file.
    const inUse = `something else has written to ${this.path}, or removed its lock: close it, and open it again`;
    const [{ size }, isHeld] = await Promise.all([this.file.stat(), this.unlock.holds()]);
    ensure(size === this.#length && isHeld, "in_use", inUse);
    const text = Buffer.from(`${lines.join("\n")}\n`);
    await this.file.appendFile(text);
    ensure(await this.#keepIfFirst(text), "in_use", inUse);
    await this.file.datasync();
    await this.#ensureInPlace();
    // Whoever takes the lock from now on reads these lines.
    ensure(await this.unlock.holds(), "in_use", inUse);
    const before = note(this.path, this.#length);
    for (const line of lines) {
      this.#length += Buffer.byteLength(line) + 1;
      this.#edges.push(this.#length);
    }
    const after = note(this.path, this.#length);
    // Only a durable note tells damage to these lines from a torn write. A failure to move it is ignored, since they are saved.
    await rename(before, after)
      .catch(() => writeFile(after, ""))
      .then(() => syncFolder(notes(this.path)))
      .catch(() => {});
  }

  async noteAtExit(note: () => string): Promise<string> {
    const path = exitNote(this.path);
    const last = await readFile(path, "utf8").catch(() => "");
    await rm(path, { force: true });
    if (exitNotes.size === 0) process.on("exit", saveExitNotes);
    exitNotes.set(path, note);
    return last;
  }

  async close(): Promise<void> {
    exitNotes.delete(exitNote(this.path));
    if (exitNotes.size === 0) process.off("exit", saveExitNotes);
    this.#rows.close();
    this.#isClosed = true;
    await this.file.close();
    await this.unlock();
  }

  /** Whether the line just appended came before any other writer's. If not, it is cut off again, since its checksum would fail. */
  async #keepIfFirst(line: Buffer): Promise<boolean> {
    const added = (await this.file.stat()).size - this.#length;
    if (added < line.length) return false;
    const { buffer } = await this.file.read(Buffer.alloc(added), 0, added, this.#length);
    const at = buffer.equals(line) ? 0 : buffer.lastIndexOf(line);
    // Whoever wrote behind it was not first either, and so has acknowledged nothing.
    if (at > 0) await this.file.truncate(this.#length + at).then(() => this.file.datasync());
    return at === 0;
  }

  /** A line is saved only if the next `open` will find it. */
  async #ensureInPlace(): Promise<void> {
    const [own, named] = await Promise.all([
      this.file.stat({ bigint: true }),
      stat(this.path, { bigint: true }).catch((error) => {
        if (error.code !== "ENOENT") throw error;
      }),
    ]);
    ensure(
      named?.ino === own.ino && named.dev === own.dev,
      "in_use",
      `something else has removed or replaced ${this.path}: close it, and open it again`,
    );
  }

  async #resume(kind: string): Promise<string | undefined> {
    const fits = async (it: Covered) =>
      it.kind === kind &&
      (await this.#text(it.start, LINE_START_BYTES)) === it.begins &&
      (await this.#text(it.end - 1, 1)) === "\n";
    const covered = await this.#rows.open(fits);
    [this.#kind, this.#covered, this.#edges] = [kind, covered?.lines ?? 0, [covered?.end ?? 0]];
    return covered?.note;
  }

  async #file(lines: number, note: string, rows: Iterable<[string, string]>): Promise<void> {
    const [first, edges] = [this.#covered, this.#edges.slice(0, lines - this.#covered + 1)];
    function* withLines(): Iterable<[string, string]> {
      yield* rows;
      for (let at = 0; first + at < lines; at++)
        yield [`line ${first + at}`, `${edges[at]} ${edges[at + 1]}`];
    }
    const [start = 0, end = 0] = edges.slice(-2);
    const begins = await this.#text(start, LINE_START_BYTES);
    await this.#rows.add(withLines(), { kind: this.#kind, lines, start, end, begins, note });
    [this.#covered, this.#edges] = [lines, this.#edges.slice(lines - first)];
  }

  async #text(start: number, length: number): Promise<string> {
    // A wallet that is closed still gives its receipts. The thread pool would take longer to answer than the read does.
    const isClosed = this.#isClosed;
    const [descriptor, bytes] = [
      isClosed ? openSync(this.path, "r") : this.file.fd,
      Buffer.allocUnsafe(length),
    ];
    try {
      return bytes.toString("utf8", 0, readSync(descriptor, bytes, 0, length, start));
    } finally {
      if (isClosed) closeSync(descriptor);
    }
  }
}

/**
 * Visits the lines from `start` on that have their ends, and says where they are. No string could hold a long file. Beyond `saved`
 * it stops at a line with a zero byte, since a power cut may keep the later pages of a write and not the first.
 */
async function readLines(
  path: string,
  start: number,
  visit: (line: string) => void,
  saved = Infinity,
): Promise<{ edges: number[]; size: number }> {
  const edges = [start];
  let [unended, size]: [Buffer[], number] = [[], start];
  for await (const chunk of createReadStream(path, {
    start,
    highWaterMark: 1 << 20,
  }) as AsyncIterable<Buffer>) {
    let from = 0;
    for (let end = chunk.indexOf(NEWLINE); end >= 0; end = chunk.indexOf(NEWLINE, from)) {
      const line = Buffer.concat([...unended, chunk.subarray(from, end)]);
      if ((edges.at(-1) ?? 0) >= saved && line.includes(0)) return { edges, size: size + end + 1 };
      visit(line.toString());
      [unended, from] = [[], end + 1];
      edges.push(size + from);
    }
    unended.push(chunk.subarray(from));
    size += chunk.length;
  }
  return { edges, size };
}

const exitNote = (path: string) => `${path}.exit`;

/** A folder with one empty file, whose name is the journal's length. Copying a backup over both leaves that name behind. */
const notes = (path: string) => `${path}.length`;
const note = (path: string, length: number) => join(notes(path), String(length));

async function notedLengths(path: string): Promise<number[]> {
  const names = await readdir(notes(path)).catch(() => []);
  return names.filter((name) => /^(0|[1-9]\d*)$/.test(name)).map(Number);
}

/**
 * A backup that was written over the journal is made a new file, so that it has another identity, as any other copy has. So is a
 * journal that another machine may have open, whose last write may yet land on the old file.
 */
async function renewIfUnsafe(path: string, { isTakenOver }: Lock): Promise<boolean> {
  const { size } = await stat(path);
  const beyond = (await notedLengths(path)).filter((length) => length > size);
  if (beyond.length === 0 && !isTakenOver) return false;
  await copyFile(path, `${path}.new`);
  const copy = await open(`${path}.new`, "r+");
  await copy.sync().finally(() => copy.close());
  await rename(`${path}.new`, path);
  await syncFolder(dirname(path));
  for (const length of beyond) await rm(note(path, length));
  return true;
}

/** A synced file is still lost if the name of a folder above it is. */
async function makeFolderDurably(path: string): Promise<void> {
  if (dirname(path) === path || (await stat(path).catch(() => undefined))) return;
  await makeFolderDurably(dirname(path));
  await mkdir(path, { recursive: true });
  await syncFolder(dirname(path));
}

async function syncFolder(path: string): Promise<void> {
  if (process.platform === "win32") return;
  const folder = await open(path, "r");
  await folder.sync().finally(() => folder.close());
}
