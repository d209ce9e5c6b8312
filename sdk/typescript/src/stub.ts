import {
  create,
  type DescMessage,
  type DescMethodUnary,
  type DescService,
  fromBinary,
  fromJsonString,
  type MessageInitShape,
  type MessageShape,
  toBinary,
  toJsonString,
} from "@bufbuild/protobuf";
import type { Batcher } from "./batcher.js";
import type { Connection } from "./connection.js";
import { type AttemptOptions, sendUnaryRequest } from "./grpc.js";

export type Stub<Service extends DescService> = {
  [Name in keyof Service["method"]]: Service["method"][Name] extends DescMethodUnary<infer Input, infer Output>
    ? (request: MessageInitShape<Input>, options: AttemptOptions) => Promise<MessageShape<Output>>
    : never;
};

type Invoke = (request: MessageInitShape<DescMessage>, options: AttemptOptions) => Promise<unknown>;

const decoder = new TextDecoder();

function getPath(method: DescMethodUnary): string {
  return `/${method.parent.typeName}/${method.name}`;
}

function mapMethods<Service extends DescService>(service: Service, convert: (method: DescMethodUnary) => Invoke) {
  const entries = service.methods.map((method) => [method.localName, convert(method as DescMethodUnary)]);
  return Object.fromEntries(entries) as Stub<Service>;
}

export function createStub<Service extends DescService>(service: Service, batcher: Batcher): Stub<Service> {
  return mapMethods(service, (method) => {
    const send = batcher.prepareMethod(getPath(method));
    // The copy makes each value a plain Uint8Array that does not retain the responses of other calls.
    const decode = (response: Uint8Array) => fromBinary(method.output, new Uint8Array(response));
    return (request, options) => send(toBinary(method.input, create(method.input, request)), options).then(decode);
  });
}

/** Sends JSON. An earlier release refuses a field that it does not know there, and would ignore it in protobuf. */
export function createStrictStub<Service extends DescService>(service: Service, connection: Connection): Stub<Service> {
  return mapMethods(
    service,
    (method) => (request, options) =>
      invokeWithJson(connection, method, toJsonString(method.input, create(method.input, request)), options),
  );
}

export async function invokeWithJson<Output extends DescMessage>(
  connection: Connection,
  method: DescMethodUnary<DescMessage, Output>,
  request: string,
  options: AttemptOptions,
): Promise<MessageShape<Output>> {
  const response = await sendUnaryRequest(connection, getPath(method), request, options);
  return fromJsonString(method.output, decoder.decode(response), { ignoreUnknownFields: true });
}
