package shell

import "sync"

// packetPools holds buffers for the writes of common clients: 32 KiB, and the
// largest size, which OpenSSH uses.
var packetPools = [...]struct {
	capacity int
	buffers  sync.Pool
}{{capacity: 40 << 10}, {capacity: MaxSFTPPacketSize + 4}}

// allocatePacket returns an empty slice whose capacity is at least size.
func allocatePacket(size int) []byte {
	for index := range packetPools {
		if pool := &packetPools[index]; pool.capacity/2 < size && size <= pool.capacity {
			if buffer, ok := pool.buffers.Get().(*[]byte); ok {
				return *buffer
			}
			return make([]byte, 0, pool.capacity)
		}
	}
	return make([]byte, 0, size)
}

// ReleasePacket lets CutPacket reuse the memory of a packet that it returned.
func ReleasePacket(packet []byte) {
	for index := range packetPools {
		if pool := &packetPools[index]; cap(packet) == pool.capacity {
			pool.buffers.Put(new(packet[:0]))
		}
	}
}
