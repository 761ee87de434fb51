package codec

import "encoding/binary"

// AppendList appends the number of items, then each item.
func AppendList[T any](b []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	b = binary.AppendUvarint(b, uint64(len(items)))
	for _, item := range items {
		b = appendItem(b, item)
	}
	return b
}

// List reads what AppendList wrote. Each call of item must read from r.
func List[T any](r *Reader, item func() T) []T {
	var items []T
	for n := r.Uvarint(); n > 0 && !r.failed; n-- {
		items = append(items, item())
	}
	return items
}
