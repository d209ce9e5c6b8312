# Three manager members and five nodes with mutual TLS, for the namespace "keelson".
# docs/internals/deployment.md has the commands that create the secret "keelson-tls", and then the cluster.
apiVersion: v1
kind: ConfigMap
metadata:
  name: keelson
data:
  KEELSON_DATA_DIR: /data/keelson
  KEELSON_RUNTIME_DIR: /run/keelson
  KEELSON_MANAGERS: keelson-manager-0.keelson-manager.keelson.svc:7400,keelson-manager-1.keelson-manager.keelson.svc:7400,keelson-manager-2.keelson-manager.keelson.svc:7400
  KEELSON_TLS_CA: /etc/keelson/ca.crt
  KEELSON_TLS_CERT: /etc/keelson/server.crt
  KEELSON_TLS_KEY: /etc/keelson/server.key
  KEELSON_JSON: "true"
  # A rolling update stops a pod even while one with a lower ordinal is down. The process then keeps running until its
  # exit costs no quorum. terminationGracePeriodSeconds must exceed this time.
  KEELSON_QUORUM_WAIT: 1h
---
apiVersion: v1
kind: Service
metadata:
  name: keelson-manager
spec:
  clusterIP: None
  # Members dial each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: keelson-manager}
  ports:
    - {name: native, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelson-manager
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keelson-manager}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelson-manager
spec:
  serviceName: keelson-manager
  replicas: 3
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: keelson-manager}
  template:
    metadata:
      labels: {app: keelson-manager}
    spec:
      automountServiceAccountToken: false
      # Service links would define KEELSON_ variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 3660
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keelson-manager}
      containers:
        - name: manager
          image: keelson:v0.6.0
          args:
            - manager
            - --name=$(POD_NAME)
            - --listen=:7400
            - --http-listen=:7401
            - --advertise=$(POD_NAME).keelson-manager.keelson.svc:7400
            - --initial-nodes=5
            - --partitions=256
          envFrom:
            - configMapRef: {name: keelson}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: native, containerPort: 7400}
            - {name: http, containerPort: 7401}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: runtime, mountPath: /run/keelson}
            - {name: tls, mountPath: /etc/keelson, readOnly: true}
      volumes:
        # The memory mark outlives the container, and proves to the next one that the disk has every write.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          secret: {secretName: keelson-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: keelson-node
spec:
  clusterIP: None
  # Members dial each other before they are ready.
  publishNotReadyAddresses: true
  selector: {app: keelson-node}
  ports:
    - {name: native, port: 7410}
    - {name: http, port: 7411}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: keelson-node
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: keelson-node}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: keelson-node
spec:
  serviceName: keelson-node
  replicas: 5
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app: keelson-node}
  template:
    metadata:
      labels: {app: keelson-node}
    spec:
      automountServiceAccountToken: false
      # Service links would define KEELSON_ variables.
      enableServiceLinks: false
      terminationGracePeriodSeconds: 3660
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: keelson-node}
      containers:
        - name: node
          image: keelson:v0.6.0
          args:
            - node
            - --name=$(POD_NAME)
            - --listen=:7410
            - --http-listen=:7411
            - --advertise=$(POD_NAME).keelson-node.keelson.svc:7410
            # Each Kubernetes node is its own failure domain. For racks or zones, run one StatefulSet in each.
            - --rack=$(MACHINE_NAME)
            - --memory=6GiB
          envFrom:
            - configMapRef: {name: keelson}
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: MACHINE_NAME
              valueFrom:
                fieldRef: {fieldPath: spec.nodeName}
          ports:
            - {name: native, containerPort: 7410}
            - {name: http, containerPort: 7411}
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 2
          resources:
            requests: {cpu: "2", memory: 8Gi}
            limits: {memory: 8Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /data}
            - {name: runtime, mountPath: /run/keelson}
            - {name: tls, mountPath: /etc/keelson, readOnly: true}
      volumes:
        # The memory mark outlives the container, and proves to the next one that the disk has every write.
        - name: runtime
          emptyDir: {medium: Memory, sizeLimit: 1Mi}
        - name: tls
          secret: {secretName: keelson-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 200Gi}
