{{- define "regioncheck.port" }}{{ splitList ":" . | last }}{{ end }}

{{- define "regioncheck.claim" -}}
- metadata: {name: {{ .name }}}
  spec:
    accessModes: [ReadWriteOnce]
    resources: {requests: {storage: {{ .size }}}}
    {{- with .class }}
    storageClassName: {{ quote . }}
    {{- end }}
{{- end }}
