import dns from "node:dns";
import { type ClientHttp2Session, type ClientHttp2Stream, connect, type OutgoingHttpHeaders } from "node:http2";
import type { LookupFunction } from "node:net";
import { checkServerIdentity, type PeerCertificate, type ConnectionOptions as TlsOptions } from "node:tls";
import type { Transport } from "@connectrpc/connect";
import { createGrpcTransport } from "@connectrpc/connect-node";
import { CallWindow } from "./window.js";

const PING_INTERVAL_MS = 500;
/** Counting intervals instead of time keeps a blocked event loop from closing a healthy connection. */
const MAX_SILENT_INTERVAL_COUNT = 3;

/** Node.js refuses new streams above this much queued data. Its default is 10, which is three large writes. */
const MAX_SESSION_MEGABYTES = 1024;
/** With the default of 64 KiB, a scan page takes 64 round trips, and a ping of the node waits behind it. */
const RECEIVE_WINDOW_BYTES = 16 << 20;

const DEVELOPMENT_ENDPOINTS = ["127.0.0.1:7411", "127.0.0.1:7413", "127.0.0.1:7415"];

export interface ConnectionOptions {
  /** HOST:PORT of the HTTP port of one or more nodes. The default is the cluster of `keelson dev`. */
  endpoints?: string[];
  /**
   * PEM contents of the authority, and of the client's certificate and key unless it has a token. The server's
   * certificate needs the role "node", unless `checkServerIdentity` replaces that check for a proxy.
   */
  tls?: Pick<TlsOptions, "ca" | "cert" | "key" | "checkServerIdentity">;
  /** A bearer token. It requires `tls`. */
  token?: string;
  /** The ID that `keelson status` shows. A node of another cluster then refuses every call. */
  clusterId?: string;
}

/**
 * A gRPC connection to one node, which is dialled on first use and again after a failure. Pings detect a node that
 * died without closing its sockets.
 *
 * It replaces Connect's Http2SessionManager, which has no timeout for a dial, and which removes its error listener
 * early enough that a ping timeout can become an uncaught exception.
 */
export class Connection {
  readonly window = new CallWindow((onResponse) => {
    const http2 = this.#session?.http2;
    if (!http2 || http2.connecting || http2.destroyed) return false;
    return http2.ping((error) => error || onResponse());
  });
  readonly #baseUrl: string;
  readonly #retiredSessions = new Set<ClientHttp2Session>();
  #session: { http2: ClientHttp2Session; streamCount: number; silentIntervalCount: number } | undefined;

  constructor(
    address: string,
    private readonly options: ConnectionOptions,
    /** Runs when bytes of a response arrive, and while the address is being resolved. */
    private readonly onProgress?: () => void,
  ) {
    this.#baseUrl = `${options.tls ? "https" : "http"}://${address}`;
  }

  /** Returns a transport for streaming calls. */
  createTransport(): Transport {
    return createGrpcTransport({
      baseUrl: this.#baseUrl,
      acceptCompression: [],
      sessionManager: {
        authority: new URL(this.#baseUrl).origin,
        request: async (method, path, headers) => this.openStream({ ...headers, ":method": method, ":path": path }),
        notifyResponseByteRead: () => this.recordProgress(),
      },
    });
  }

  /** Follows the arrival of bytes of a response. */
  recordProgress(): void {
    if (this.#session) this.#session.silentIntervalCount = 0;
    this.onProgress?.();
  }

  close(): void {
    for (const http2 of [this.#session?.http2, ...this.#retiredSessions])
      http2?.destroy(new Error("the connection was closed"));
  }

  /** Later streams dial again. The open ones continue. */
  retireSession(): void {
    const session = this.#session;
    this.#session = undefined;
    if (!session || session.http2.destroyed) return;
    if (session.streamCount === 0) session.http2.destroy();
    else this.#retiredSessions.add(session.http2);
  }

  /** It adds to headers. */
  openStream(headers: OutgoingHttpHeaders): ClientHttp2Stream {
    if (!this.#session || this.#session.http2.closed || this.#session.http2.destroyed) this.#session = this.#dial();
    const session = this.#session;
    const { token, clusterId } = this.options;
    if (token) headers.authorization = `Bearer ${token}`;
    if (clusterId) headers["keelson-cluster-id"] = clusterId;
    const stream = session.http2.request(headers);
    // An idle connection does not keep the process alive.
    if (session.streamCount++ === 0) session.http2.ref();
    stream.on("close", () => {
      if (--session.streamCount > 0) return;
      if (this.#retiredSessions.delete(session.http2)) session.http2.destroy();
      else session.http2.unref();
    });
    return stream;
  }

  #dial() {
    // The resolver bounds a lookup itself, and needs 5 s to pass a silent name server.
    let isResolving = false;
    const lookup: LookupFunction = (host, options, callback) => {
      isResolving = true;
      dns.lookup(host, options, (...result) => {
        isResolving = false;
        callback(...result);
      });
    };
    const http2 = connect(this.#baseUrl, {
      ...this.options.tls,
      lookup,
      checkServerIdentity: this.options.tls?.checkServerIdentity ?? checkNodeIdentity,
      maxSessionMemory: MAX_SESSION_MEGABYTES,
      settings: { initialWindowSize: RECEIVE_WINDOW_BYTES },
    });
    http2.once("connect", () => http2.destroyed || http2.setLocalWindowSize(RECEIVE_WINDOW_BYTES));
    const session = { http2, streamCount: 0, silentIntervalCount: 0 };
    const timer = setInterval(() => {
      if (session.streamCount === 0 || http2.destroyed) return;
      if (isResolving) {
        this.onProgress?.();
      } else if (++session.silentIntervalCount > MAX_SILENT_INTERVAL_COUNT) {
        http2.destroy(new Error(`${this.#baseUrl} does not answer pings`));
      } else if (!http2.connecting) {
        http2.ping((error) => {
          if (!error) session.silentIntervalCount = 0;
        });
      }
    }, PING_INTERVAL_MS).unref();
    // Each open stream gets the same error.
    http2.on("error", () => {});
    http2.once("close", () => {
      clearInterval(timer);
      this.window.reset();
    });
    return session;
  }
}

function checkNodeIdentity(host: string, certificate: PeerCertificate): Error | undefined {
  if (![certificate.subject?.OU].flat().includes("node"))
    return new Error(`server certificate ${JSON.stringify(certificate.subject?.CN)} lacks the role "node"`);
  return checkServerIdentity(host, certificate);
}

/** Validates options and returns their endpoints. */
export function getEndpoints(options: ConnectionOptions): string[] {
  const { endpoints = DEVELOPMENT_ENDPOINTS, tls, token, clusterId } = options;
  if (clusterId && !/^(?!0+$)[0-9a-f]{16}$/i.test(clusterId))
    throw new TypeError(`clusterId is ${JSON.stringify(clusterId)}, expected the 16 hexadecimal digits of the status`);
  if (endpoints.length === 0) throw new TypeError("endpoints is empty");
  if (token && !tls) throw new TypeError("token requires tls, because it would travel in plaintext");
  if (token && !/^[!-~]+$/.test(token)) throw new TypeError("token has white space or a character outside ASCII");
  const invalid = endpoints.find((endpoint) => !/^[^/\s]+:\d+$/.test(endpoint));
  if (invalid !== undefined) throw new TypeError(`endpoint ${JSON.stringify(invalid)} is not HOST:PORT`);
  return endpoints;
}
