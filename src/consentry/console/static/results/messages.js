// Splits an Arrow IPC stream into its messages, since the decoder accepts only whole messages.

import { throwTransferError } from "../core/http.js";

const PREFIX_BYTES = 8; // Continuation marker and metadata length
const RECORD_BATCH_TYPE = 3;
// Positions of two fields in the vtable of the FlatBuffers table `Message`.
const HEADER_TYPE_SLOT = 6;
const BODY_LENGTH_SLOT = 10;

class ByteReader {
  #reader;
  #chunk = new Uint8Array();

  constructor(stream) {
    this.#reader = stream.getReader();
  }

  /** Return whether another byte is available. Throws if the transfer was cut off. */
  async hasBytes() {
    while (this.#chunk?.length === 0) {
      this.#chunk = (await this.#reader.read().catch(throwTransferError)).value;
    }
    return this.#chunk !== undefined;
  }

  /** Return a new array: `start`, followed by the next `byteCount` bytes of the stream. */
  async extendBytes(start, byteCount) {
    const bytes = new Uint8Array(start.length + byteCount);
    bytes.set(start);
    for (let offset = start.length; offset < bytes.length;) {
      if (!(await this.hasBytes())) throw new Error("The result ends inside an Arrow message.");
      const part = this.#chunk.subarray(0, bytes.length - offset);
      bytes.set(part, offset);
      offset += part.length;
      this.#chunk = this.#chunk.subarray(part.length);
    }
    return bytes;
  }
}

function readMetadata(bytes) {
  const view = new DataView(bytes.buffer, PREFIX_BYTES);
  const table = view.getInt32(0, true);
  const vtable = table - view.getInt32(table, true);
  const getOffset = (slot) =>
    slot < view.getUint16(vtable, true) ? view.getUint16(vtable + slot, true) : 0;
  const lengthOffset = getOffset(BODY_LENGTH_SLOT); // 0 if the field has its default value
  return {
    isRecordBatch: view.getUint8(table + getOffset(HEADER_TYPE_SLOT)) === RECORD_BATCH_TYPE,
    bodyLength: lengthOffset && Number(view.getBigInt64(table + lengthOffset, true)),
  };
}

/** Yield `{bytes, isRecordBatch}` for each message of `stream`. */
export async function* iterateMessages(stream) {
  const reader = new ByteReader(stream);
  while (await reader.hasBytes()) {
    const prefix = await reader.extendBytes([], PREFIX_BYTES);
    const metadataLength = new DataView(prefix.buffer).getInt32(4, true);
    if (metadataLength === 0) continue; // The end-of-stream marker
    const head = await reader.extendBytes(prefix, metadataLength);
    const { isRecordBatch, bodyLength } = readMetadata(head);
    yield { bytes: await reader.extendBytes(head, bodyLength), isRecordBatch };
  }
}
