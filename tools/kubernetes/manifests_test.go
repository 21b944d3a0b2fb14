package kubernetes

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	networking "k8s.io/api/networking/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/labels"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"
)

// decode reads the manifests strictly, after some replacements in their text.
func decode(t *testing.T, replacements ...string) (objects []runtime.Object, _ error) {
	text, err := os.ReadFile("../../deploy/kubernetes.yaml")
	scheme := runtime.NewScheme()
	groups := runtime.NewSchemeBuilder(apps.AddToScheme, core.AddToScheme, networking.AddToScheme, policy.AddToScheme)
	if err := errors.Join(err, groups.AddToScheme(scheme)); err != nil {
		t.Fatal(err)
	}
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	for document := range strings.SplitSeq(strings.NewReplacer(replacements...).Replace(string(text)), "\n---\n") {
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		if err != nil {
			return nil, err
		}
		objects = append(objects, object)
	}
	return objects, nil
}

func TestAMistakeInTheManifestsIsFound(t *testing.T) {
	for right, wrong := range map[string]string{
		"minReadySeconds": "minReadySecs", "replicas: 3": "replicas: three", "policy/v1": "policy/v2", "100Gi": "100GB",
	} {
		if _, err := decode(t, right, wrong); err == nil {
			t.Errorf("%s passes", wrong)
		}
	}
}

func TestTheManifestsFitTheirSchemasAndEachOther(t *testing.T) {
	objects, err := decode(t)
	if err != nil {
		t.Fatal(err)
	}
	set := objects[len(objects)-1].(*apps.StatefulSet)
	container, selectors := set.Spec.Template.Spec.Containers[0], []labels.Set{set.Spec.Selector.MatchLabels}
	ports, peersFindEachOther := []string{container.ReadinessProbe.HTTPGet.Port.StrVal}, false
	for _, object := range objects {
		switch o := object.(type) {
		case *core.Service:
			selectors = append(selectors, o.Spec.Selector)
			for _, port := range o.Spec.Ports {
				ports = append(ports, port.TargetPort.StrVal)
			}
			if o.Name == set.Spec.ServiceName {
				peersFindEachOther = o.Spec.ClusterIP == core.ClusterIPNone && o.Spec.PublishNotReadyAddresses
			}
		case *policy.PodDisruptionBudget:
			selectors = append(selectors, o.Spec.Selector.MatchLabels)
		case *networking.NetworkPolicy:
			selectors = append(selectors, o.Spec.PodSelector.MatchLabels)
		}
	}
	if !peersFindEachOther || set.Spec.PodManagementPolicy != apps.ParallelPodManagement {
		t.Error("voters that are not ready could not reach each other")
	}
	if set.Spec.UpdateStrategy.Type != apps.OnDeleteStatefulSetStrategyType {
		t.Error("an update of parallel pods could stop two voters at once")
	}
	if !slices.ContainsFunc(container.Env, func(v core.EnvVar) bool { return v.Name == "GOMAXPROCS" }) {
		t.Error("the public's share would go by the host's cores")
	}
	for _, selector := range selectors {
		if !labels.Equals(selector, set.Spec.Template.Labels) {
			t.Errorf("%v does not select the pods", selector)
		}
	}
	for _, name := range ports {
		if !slices.ContainsFunc(container.Ports, func(p core.ContainerPort) bool { return p.Name == name }) {
			t.Errorf("the container has no port %q", name)
		}
	}
}
