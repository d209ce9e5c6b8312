import type { SecureContextOptions } from "node:tls";
import type { Interceptor, Transport } from "@connectrpc/connect";
import { createGrpcTransport, Http2SessionManager } from "@connectrpc/connect-node";

/** An unanswered HTTP/2 ping closes the connection, which detects a node that died without closing its sockets. */
const PING_INTERVAL_MS = 500;
const PING_TIMEOUT_MS = 1000;

const DEVELOPMENT_ENDPOINTS = ["127.0.0.1:7411", "127.0.0.1:7413", "127.0.0.1:7415"];

export interface ConnectionOptions {
  /** HOST:PORT of the HTTP port of one or more nodes. The default is the cluster of `keelson dev`. */
  endpoints?: string[];
  /** PEM contents of the authority, and of the client's certificate and key unless it has a token. */
  tls?: Pick<SecureContextOptions, "ca" | "cert" | "key">;
  /** A bearer token. It requires `tls`. */
  token?: string;
}

/** A gRPC connection to one node, which is dialled on first use and again after a failure. */
export class Connection {
  readonly transport: Transport;
  readonly #sessions: Http2SessionManager;

  constructor(address: string, { tls, token }: ConnectionOptions) {
    const baseUrl = `${tls ? "https" : "http"}://${address}`;
    const addToken: Interceptor = (next) => (request) => {
      if (token) request.header.set("Authorization", `Bearer ${token}`);
      return next(request);
    };
    this.#sessions = new Http2SessionManager(
      baseUrl,
      { pingIntervalMs: PING_INTERVAL_MS, pingTimeoutMs: PING_TIMEOUT_MS },
      tls,
    );
    this.transport = createGrpcTransport({
      baseUrl,
      sessionManager: this.#sessions,
      interceptors: [addToken],
      acceptCompression: [],
    });
  }

  close(): void {
    this.#sessions.abort();
  }
}

/** Validates options and returns their endpoints. */
export function getEndpoints({ endpoints = DEVELOPMENT_ENDPOINTS, tls, token }: ConnectionOptions): string[] {
  if (endpoints.length === 0) throw new TypeError("endpoints is empty");
  if (token && !tls) throw new TypeError("token requires tls, because it would travel in plaintext");
  const invalid = endpoints.find((endpoint) => !/^[^/\s]+:\d+$/.test(endpoint));
  if (invalid !== undefined) throw new TypeError(`endpoint ${JSON.stringify(invalid)} is not HOST:PORT`);
  return endpoints;
}
