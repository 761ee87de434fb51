{{- define "regioncheck.prober" }}
{{- $name := printf "%s-prober" .Release.Name }}
{{- $labels := dict "app.kubernetes.io/instance" .Release.Name "app.kubernetes.io/component" "prober" }}
{{- $urls := .prober.urls }}
{{- if not $urls }}
{{- $urls = list }}
{{- range .nodes }}{{ if eq .role "coordinator" }}{{ $urls = append $urls (printf "https://%s" .address) }}{{ end }}{{ end }}
{{- end }}
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: {{ quote $name }}, labels: {{ toJson $labels }}}
spec:
  replicas: 1
  selector: {matchLabels: {{ toJson $labels }}}
  template:
    metadata: {labels: {{ toJson $labels }}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: prober
          image: {{ quote .image }}
          args:
            - probe
            - watch
            - {{ printf "--url=%s" (join "," $urls) | quote }}
            - --ca=/secret/ca.pem
            - --api-key-file=/secret/api-key
            - --listen-ops=:9404
            {{- range concat .prober.options .prober.regions }}
            - {{ quote . }}
            {{- end }}
          resources: {{ toJson .prober.resources }}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          ports: [{name: metrics, containerPort: 9404}]
          readinessProbe: {httpGet: {port: metrics, path: /metrics}}
          volumeMounts: [{name: secret, mountPath: /secret, readOnly: true}]
      volumes:
        - {name: secret, secret: {secretName: {{ default $name .prober.secret | quote }}, defaultMode: 0440}}
{{- end }}
