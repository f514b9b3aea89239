// The base URLs that a wallet or a till calls: those that its caller has named, or else those that the network lists now.

import type { Network } from "../protocol/network.js";
import type { Progress, WorkQueue } from "./queue.js";

type Urls = readonly string[];

/** Take a list once for each question, so that its majority is of the list that was asked. */
export class Nodes {
  constructor(
    private readonly network: Network,
    private readonly named: { gateways?: Urls; archives?: Urls; delivery?: Urls },
  ) {}

  /** Whether amendments change the archives. */
  get followsNetwork(): boolean {
    return !this.named.archives;
  }

  get gateways(): Urls {
    return this.named.gateways ?? this.network.gateways.map(({ http }) => http);
  }

  get archives(): Urls {
    return this.named.archives ?? this.network.archives.map(({ http }) => http);
  }

  get delivery(): Urls {
    return this.named.delivery ?? (this.named.archives ? [] : this.network.delivery.map(({ http }) => http));
  }
}

/** One work queue for each archive, as their list changes. */
export class ArchiveQueues<Item> {
  readonly #queues = new Map<string, WorkQueue<Item>>();

  constructor(
    private readonly nodes: Nodes,
    private readonly make: (archive: string) => WorkQueue<Item>,
    private readonly noteOf: (archive: string) => Progress | undefined,
  ) {}

  get all(): WorkQueue<Item>[] {
    const { archives } = this.nodes;
    for (const [archive, queue] of this.#queues)
      if (!archives.includes(archive) && this.#queues.delete(archive)) void queue.close();
    for (const archive of archives.filter((it) => !this.#queues.has(it))) {
      const [queue, note] = [this.make(archive), this.noteOf(archive)];
      if (note) queue.apply(note);
      this.#queues.set(archive, queue);
    }
    return [...this.#queues.values()];
  }
}
