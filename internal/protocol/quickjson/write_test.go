package quickjson

import (
	"bytes"
	"math"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
)

func oneOf[T any](random *rand.Rand, values ...T) T { return values[random.IntN(len(values))] }

// fill leaves a third of the fields zero, and now and then gives one a value that JSON cannot hold.
func fill(random *rand.Rand, v reflect.Value) {
	invalid := random.IntN(500) == 0
	switch p := v.Addr().Interface().(type) {
	case *time.Time:
		*p = time.UnixMilli(random.Int64N(4e12)).In(oneOf(random, time.UTC, time.FixedZone("", -19800)))
		if invalid {
			*p = p.AddDate(10_000, 0, 0)
		}
		return
	case *netip.Prefix:
		*p = netip.MustParsePrefix("2001:db8::/32")
		return
	}
	switch v.Kind() {
	case reflect.Struct:
		for _, field := range v.Fields() {
			if field.CanSet() && random.IntN(3) > 0 {
				fill(random, field)
			}
		}
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(random, v.Elem())
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), random.IntN(4), 4))
		for i := range v.Len() {
			fill(random, v.Index(i))
		}
	case reflect.String:
		odd := oneOf(random, "", "", `"`, `\`, "\x00", "\x1f", "\x7f", "<&>", "é", "\u2028")
		if invalid {
			odd = "\xff"
		}
		v.SetString(strings.Repeat("a", random.IntN(20)) + odd + strings.Repeat("~", random.IntN(20)))
	case reflect.Bool:
		v.SetBool(true)
	case reflect.Float64:
		v.SetFloat(oneOf(random, 0, math.Copysign(0, -1), 205, 1e21, 1e-7, random.NormFloat64()*100))
		if invalid {
			v.SetFloat(oneOf(random, math.NaN(), math.Inf(1)))
		}
	default:
		if v.CanInt() {
			v.SetInt(random.Int64() >> random.IntN(64) * oneOf[int64](random, 1, -1))
		} else if v.CanUint() {
			v.SetUint(random.Uint64())
		}
	}
}

func TestItWritesTheLibrarysBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		for _, value := range []any{new(api.Challenge), new(api.Verdict), new(api.Claims), new(api.Ask), new(api.Submission), new(api.AuditPage), new(api.FeedVerdict)} {
			fill(random, reflect.ValueOf(value).Elem())
			want, err := json.Marshal(value)
			var w writer
			require.True(t, w.known(value))
			require.Equal(t, err != nil, w.declined, "%+v: %v", value, err)
			out := bytes.NewBufferString("before")
			if require.Equal(t, err == nil, Write(out, value) == nil); err == nil {
				require.Equal(t, "before"+string(want), out.String())
			}
		}
	}
}

func TestPlainFindsEveryOddByteInEveryPlace(t *testing.T) {
	for c := range 256 {
		for place := range 19 {
			text := bytes.Repeat([]byte{'!'}, 19)
			text[place] = byte(c)
			require.Equal(t, c >= ' ' && c < 0x80 && c != '"' && c != '\\', plain(text))
		}
	}
}
