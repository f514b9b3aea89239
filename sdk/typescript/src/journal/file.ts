// A journal in a file, for Node. It is the only part of the SDK that browsers cannot load.

import {
  copyFile,
  type FileHandle,
  mkdir,
  open,
  readdir,
  readFile,
  rename,
  rm,
  stat,
  writeFile,
} from "node:fs/promises";
import { dirname, join } from "node:path";
import { TallylineError } from "../error.js";
import type { Journal } from "./journal.js";

export class FileJournal implements Journal {
  #length = 0;

  private constructor(
    private readonly path: string,
    private readonly file: FileHandle,
    private readonly claim: string,
    readonly identity: string,
  ) {}

  /** Opens or makes the file. It throws `in_use` while another process of this machine has it open. */
  static async open(path: string): Promise<FileJournal> {
    const claim = await lock(`${path}.lock`);
    try {
      await renewIfOverwritten(path);
      const file = await open(path, "a+", 0o600);
      await syncFolder(dirname(path));
      const { ino, birthtimeNs } = await file.stat({ bigint: true });
      return new FileJournal(path, file, claim, `${ino}-${birthtimeNs}`);
    } catch (error) {
      await rm(claim);
      throw error;
    }
  }

  async read(): Promise<string[]> {
    const content = await readFile(this.path);
    // A line without its end was never acknowledged, so nothing was done on the strength of it.
    const whole = content.lastIndexOf("\n") + 1;
    await this.file.truncate(whole);
    // What a killed predecessor wrote may not have reached the disk.
    await this.file.datasync();
    await rm(notes(this.path), { recursive: true, force: true });
    await mkdir(notes(this.path));
    await writeFile(join(notes(this.path), String(whole)), "");
    this.#length = whole;
    return content.toString("utf8", 0, whole).split("\n").slice(0, -1);
  }

  async append(line: string): Promise<void> {
    await this.file.appendFile(`${line}\n`);
    await this.file.datasync();
    const note = () => join(notes(this.path), String(this.#length));
    const before = note();
    this.#length += Buffer.byteLength(line) + 1;
    await rename(before, note()).catch(() => {});
  }

  async close(): Promise<void> {
    await this.file.close();
    await rm(this.claim, { force: true });
  }
}

/** A folder with one empty file, whose name is the journal's length. Copying a backup over both leaves that name behind. */
const notes = (path: string) => `${path}.length`;

/** A backup that was written over the journal is made a new file, so that it has another identity, as any other copy has. */
async function renewIfOverwritten(path: string): Promise<void> {
  const lengths = await readdir(notes(path)).catch(() => []);
  const size = (await stat(path).catch(() => undefined))?.size;
  if (size === undefined || lengths.every((length) => Number(length) <= size)) return;
  await copyFile(path, `${path}.new`);
  const copy = await open(`${path}.new`, "r+");
  await copy.sync().finally(() => copy.close());
  await rename(`${path}.new`, path);
}

/**
 * Node has no `flock`. Each claimant announces itself and only then looks for others that are alive, so of two
 * that race at least one backs off, and a crash leaves nothing that blocks.
 */
async function lock(folder: string): Promise<string> {
  await mkdir(folder, { recursive: true });
  const own = `${process.pid}-${Math.round(performance.timeOrigin)}-${crypto.randomUUID()}`;
  await writeFile(join(folder, own), "");
  for (const other of (await readdir(folder)).filter((name) => name !== own)) {
    if (isAlive(other)) {
      await rm(join(folder, own));
      throw new TallylineError("in_use", `process ${Number.parseInt(other, 10)} holds ${folder}`, true);
    }
    await rm(join(folder, other), { force: true });
  }
  return join(folder, own);
}

function isAlive(claimant: string): boolean {
  const [pid = 0, started] = claimant.split("-").map(Number);
  // In a container, a restarted process often has its predecessor's id.
  if (pid === process.pid) return started === Math.round(performance.timeOrigin);
  try {
    return process.kill(pid, 0);
  } catch (error) {
    return (error as NodeJS.ErrnoException).code === "EPERM";
  }
}

async function syncFolder(path: string): Promise<void> {
  if (process.platform === "win32") return;
  const folder = await open(path, "r");
  await folder.sync().finally(() => folder.close());
}
