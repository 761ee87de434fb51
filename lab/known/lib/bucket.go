//go:build ignore

// Bucket is an S3 store with no versions, whose objects are the files in the folder bucket.
package main

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"sync"
	"time"
)

func main() {
	if err := os.MkdirAll("bucket", 0o700); err != nil {
		log.Fatal(err)
	}
	var one sync.Mutex
	log.Fatal(http.ListenAndServe("127.0.7.100:9000", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		content, err := payload(r)
		one.Lock()
		defer one.Unlock()
		if err == nil {
			err = serve(w, r, content)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusInternalServerError)
		}
	})))
}

func serve(w http.ResponseWriter, r *http.Request, content []byte) error {
	_, name, _ := strings.Cut(r.URL.Path[1:], "/")
	file := path.Join("bucket", url.PathEscape(name))
	stored, missing := os.ReadFile(file)
	switch match := r.Header.Get("If-Match"); {
	case r.URL.Query().Has("versions"):
		w.WriteHeader(http.StatusNotImplemented)
	case name == "":
		return list(w, r.URL.Query().Get("prefix"))
	case match != "" && (missing != nil || match != tag(stored)), r.Header.Get("If-None-Match") != "" && missing == nil:
		w.WriteHeader(http.StatusPreconditionFailed)
	case r.Method == http.MethodPut:
		w.Header().Set("ETag", tag(content))
		return os.WriteFile(file, content, 0o600)
	case r.Method == http.MethodDelete:
		w.WriteHeader(http.StatusNoContent)
		return os.RemoveAll(file)
	default:
		if missing == nil {
			w.Header().Set("ETag", tag(stored))
			http.ServeContent(w, r, "", time.Now(), bytes.NewReader(stored))
		} else {
			http.Error(w, "<Error><Code>NoSuchKey</Code></Error>", http.StatusNotFound)
		}
	}
	return nil
}

func tag(content []byte) string { return fmt.Sprintf(`"%x"`, sha256.Sum256(content)) }

func list(w io.Writer, prefix string) error {
	files, err := os.ReadDir("bucket")
	fmt.Fprint(w, "<ListBucketResult>")
	for _, file := range files {
		if name, _ := url.PathUnescape(file.Name()); strings.HasPrefix(name, prefix) {
			fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", name)
		}
	}
	fmt.Fprint(w, "</ListBucketResult>")
	return err
}

// payload undoes the aws-chunked encoding, which clients use without TLS.
func payload(r *http.Request) ([]byte, error) {
	if !strings.HasPrefix(r.Header.Get("X-Amz-Content-Sha256"), "STREAMING-") {
		return io.ReadAll(r.Body)
	}
	var content bytes.Buffer
	for body := bufio.NewReader(r.Body); ; {
		var size int64
		line, _ := body.ReadString('\n')
		if _, err := fmt.Sscanf(line, "%x", &size); err != nil || size == 0 {
			return content.Bytes(), err
		}
		if _, err := io.CopyN(&content, body, size); err != nil {
			return nil, err
		}
		_, _ = body.Discard(len("\r\n")) // or else the next line cannot be read
	}
}
