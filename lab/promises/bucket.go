package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A bucket is an S3 store in memory that keeps earlier versions, and remembers every one that it was ever given.
// It tells writers apart by their keys' ids, and checks no signature.
type bucket struct {
	url          string
	down, frozen atomic.Bool
	hidden       sync.Map // the names of objects that are said not to exist

	mu       sync.Mutex
	versions []*version
	byName   map[string][]*version // those that remain, the oldest first
}

// A version is one of an object. One with no content says that the object was deleted.
type version struct {
	Name, Writer string
	Put, Deleted instant
	Deleter      string   `json:",omitempty"`
	Holds        []string `json:",omitempty"` // the challenges of leavers whose keys are in it

	id      string
	content []byte
}

func serveBucket(ctx context.Context, address string) (*bucket, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	b := &bucket{url: "http://" + address + "/packs", byName: map[string][]*version{}}
	server := &http.Server{Handler: b}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	go func() { _ = server.Serve(listener) }() // the run fails if nothing is archived
	return b, nil
}

func (b *bucket) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	content, err := payload(r)
	for b.frozen.Load() && sleep(r.Context(), 20*time.Millisecond) {
		continue
	}
	if err != nil || b.down.Load() || r.Context().Err() != nil {
		refuse(w, http.StatusServiceUnavailable, "ServiceUnavailable")
		return
	}
	_, credential, _ := strings.Cut(r.Header.Get("Authorization"), "Credential=")
	writer, _, _ := strings.Cut(credential, "/")
	_, name, _ := strings.Cut(r.URL.Path[1:], "/")
	id := r.URL.Query().Get("versionId")
	switch {
	case name == "":
		_ = xml.NewEncoder(w).Encode(b.list(r.URL.Query().Get("prefix"), r.URL.Query().Has("versions")))
	case r.Method == http.MethodPut:
		if id, met := b.put(name, writer, content, r.Header); met {
			w.Header().Set("ETag", strconv.Quote(id))
		} else {
			refuse(w, http.StatusPreconditionFailed, "PreconditionFailed")
		}
	case r.Method == http.MethodDelete && id == "":
		b.put(name, writer, nil, nil)
		w.WriteHeader(http.StatusNoContent)
	case r.Method == http.MethodDelete:
		b.delete(name, id, writer)
		w.WriteHeader(http.StatusNoContent)
	default:
		_, hidden := b.hidden.Load(name)
		if v := b.get(name, id); v.content != nil && !hidden {
			w.Header().Set("ETag", strconv.Quote(v.id))
			http.ServeContent(w, r, "", started, bytes.NewReader(v.content))
		} else {
			refuse(w, http.StatusNotFound, "NoSuchKey")
		}
	}
}

func refuse(w http.ResponseWriter, status int, code string) {
	w.WriteHeader(status)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

// payload undoes the aws-chunked encoding, which clients use without TLS. It never gives nil.
func payload(r *http.Request) ([]byte, error) {
	if !strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		return io.ReadAll(r.Body)
	}
	content, body := bytes.NewBuffer([]byte{}), bufio.NewReader(r.Body)
	for {
		var size int64
		line, _ := body.ReadString('\n')
		if _, err := fmt.Sscanf(line, "%x", &size); err != nil || size == 0 {
			return content.Bytes(), err
		}
		if _, err := io.CopyN(content, body, size); err != nil {
			return nil, err
		}
		_, _ = body.Discard(len("\r\n")) // or else the next line cannot be read
	}
}

// put adds a version, if the conditions in the header are met.
func (b *bucket) put(name, writer string, content []byte, header http.Header) (id string, met bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	tag := ""
	if kept := b.byName[name]; len(kept) > 0 && kept[len(kept)-1].content != nil {
		tag = strconv.Quote(kept[len(kept)-1].id)
	}
	if match := header.Get("If-Match"); match != "" && match != tag || header.Get("If-None-Match") != "" && tag != "" {
		return "", false
	}
	v := &version{Name: name, Writer: writer, Put: now(), Deleted: never, id: fmt.Sprint("v", len(b.versions)), content: content}
	b.versions, b.byName[name] = append(b.versions, v), append(b.byName[name], v)
	return v.id, true
}

func (b *bucket) delete(name, id, deleter string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.byName[name] = slices.DeleteFunc(b.byName[name], func(v *version) bool {
		if v.id == id {
			v.Deleted, v.Deleter = now(), deleter
		}
		return v.id == id
	})
}

func (b *bucket) get(name, id string) version {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, v := range slices.Backward(b.byName[name]) {
		if id == "" || id == v.id {
			return *v
		}
	}
	return version{}
}

// list gives the answer of ListObjectsV2 or of ListObjectVersions, in one page.
func (b *bucket) list(prefix string, versions bool) any {
	type item struct {
		XMLName  xml.Name
		Key      string
		ID       string `xml:"VersionId"`
		IsLatest bool
		Size     int
	}
	result := struct {
		XMLName xml.Name
		Items   []item
	}{XMLName: xml.Name{Local: map[bool]string{false: "ListBucketResult", true: "ListVersionsResult"}[versions]}}
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(b.byName)) {
		for i, v := range slices.Backward(b.byName[name]) {
			kind, latest := "Contents", i == len(b.byName[name])-1
			if versions {
				kind = map[bool]string{false: "Version", true: "DeleteMarker"}[v.content == nil]
			}
			if strings.HasPrefix(name, prefix) && (versions || latest && v.content != nil) {
				result.Items = append(result.Items, item{xml.Name{Local: kind}, name, v.id, latest, len(v.content)})
			}
		}
	}
	return result
}

// search gives every version that there has been, with the checks whose subjects' keys it holds. No pack can compress a key.
func (b *bucket) search(checks []*check) (versions []version) {
	wanted := map[[32]byte]string{}
	for _, c := range checks {
		wanted[[32]byte(publicKey(c.Ask.SubjectKey))] = c.Challenge.ID
	}
	b.mu.Lock()
	for _, v := range b.versions {
		versions = append(versions, *v)
	}
	b.mu.Unlock()
	for i, v := range versions {
		for rest := v.content; len(rest) >= 32; rest = rest[1:] {
			if id, found := wanted[[32]byte(rest)]; found {
				versions[i].Holds = append(versions[i].Holds, id)
			}
		}
	}
	return versions
}
