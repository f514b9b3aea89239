// Keeps a second process out of a `FileJournal`. Node has no `flock`, so the claim is a listening socket: the kernel
// closes it when its process dies, and it answers any process that can see the folder, in whatever container.

import { createHash, randomBytes } from "node:crypto";
import { once } from "node:events";
import { chmod, mkdir, open, readdir, realpath, rename, rm } from "node:fs/promises";
import { connect, createServer, type Server } from "node:net";
import { join } from "node:path";
import { ensure, TallylineError } from "../error.js";

/** A longer path of a socket is silently cut short. */
const MAX_SOCKET_PATH_BYTES = 103;

/**
 * Resolves to the function that gives the lock back. Each claimant announces itself and only then looks for others that
 * are alive, so of two that race at least one backs off.
 */
export async function lock(folder: string): Promise<() => Promise<void>> {
  await mkdir(folder, { recursive: true });
  if (process.platform === "win32") return lockByPipe(folder);
  const handle = await open(folder, "r");
  const shortPath = (name: string) => {
    const path = join(process.platform === "linux" ? `/proc/self/fd/${handle.fd}` : folder, name);
    ensure(Buffer.byteLength(path) <= MAX_SOCKET_PATH_BYTES, "malformed", `${folder} is too long a path`);
    return path;
  };
  const own = randomBytes(8).toString("hex");
  let server: Server | undefined;
  const release = async () => {
    server?.close();
    await rm(join(folder, own), { force: true });
  };
  try {
    // Until it listens it looks dead, and may be swept away. So it gets its lasting name only afterwards.
    server = await listen(shortPath(`${own}.new`));
    const swept = (error: NodeJS.ErrnoException) => {
      throw error.code === "ENOENT" ? inUse(folder) : error;
    };
    // Only those who may write to a socket can find out that it is dead.
    await chmod(join(folder, `${own}.new`), 0o666).catch(swept);
    await rename(join(folder, `${own}.new`), join(folder, own)).catch(swept);
    for (const other of (await readdir(folder)).filter((name) => name !== own)) {
      if (await isAlive(shortPath(other))) throw inUse(folder);
      await rm(join(folder, other), { force: true });
    }
    return release;
  } catch (error) {
    await release();
    throw error;
  } finally {
    await handle.close();
  }
}

/** Windows has no sockets in folders, and lets only one process have a pipe of a given name. */
async function lockByPipe(folder: string): Promise<() => Promise<void>> {
  const path = await realpath(folder);
  const name = createHash("sha256").update(path).digest("hex");
  const server = await listen(`\\\\.\\pipe\\tallyline-${name}`).catch((error) => {
    throw error.code === "EADDRINUSE" ? inUse(folder) : error;
  });
  return async () => void server.close();
}

async function listen(path: string): Promise<Server> {
  const server = createServer((socket) => socket.destroy()).unref();
  // Without `exclusive`, a cluster's worker would have its primary listen for it.
  await once(server.listen({ path, exclusive: true }), "listening");
  return server.on("error", () => {});
}

/** Only the kernel's word that nobody listens counts as death. A paused holder's queue may be full, for one. */
async function isAlive(path: string): Promise<boolean> {
  const socket = connect(path);
  const failure = await once(socket, "connect").then(
    () => undefined,
    (error) => error.code,
  );
  socket.destroy();
  return !["ECONNREFUSED", "ENOENT", "ENOTSOCK"].includes(failure);
}

function inUse(folder: string): TallylineError {
  return new TallylineError("in_use", `another process, or another part of this one, holds ${folder}`, true);
}
