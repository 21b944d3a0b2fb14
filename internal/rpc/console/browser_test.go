package console_test

import (
	"context"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
)

var screenshots = flag.String("screenshots", "", "a folder in which to leave pictures of the pages tested")

// patience only bounds a failing test.
const patience = 90 * time.Second

// page is the console in a real browser.
type page struct {
	t   *testing.T
	ctx context.Context
}

// open loads a page, and fails the test on any exception or breach of the security policy.
func open(t *testing.T, url string) *page {
	t.Helper()
	options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(browser(t)), chromedp.StartTimeout(patience))
	if os.Geteuid() == 0 {
		options = append(options, chromedp.NoSandbox) // Chromium's sandbox refuses root.
	}
	ctx, quit := chromedp.NewExecAllocator(context.Background(), options...)
	ctx, closeTab := chromedp.NewContext(ctx)
	messages, read := chromedp.Console(ctx), make(chan struct{})
	go func() {
		defer close(read)
		for m, err := range messages {
			if err == nil && (m.IsException() || m.Source == "security") {
				t.Errorf("the page complained: %s", m)
			}
		}
	}()
	t.Cleanup(func() { closeTab(); quit(); <-read })
	p := &page{t, ctx}
	p.do(chromedp.EmulateViewport(1500, 940), chromedp.Navigate(url))
	return p
}

func browser(t *testing.T) string {
	for _, name := range []string{"chromium", "chromium-browser", "google-chrome"} {
		if path, err := exec.LookPath(name); err == nil {
			return path
		}
	}
	t.Fatal("the console is tested in a browser: install chromium")
	return ""
}

func (p *page) do(actions ...chromedp.Action[chromedp.Void]) {
	p.t.Helper()
	ctx, cancel := context.WithTimeout(p.ctx, patience)
	defer cancel()
	if err := chromedp.Do(ctx, actions...); err != nil {
		p.t.Fatal(err)
	}
}

// until waits for a JavaScript expression to hold. In it, text(selector) is what a
// person can read in an element, and all(selector) lists elements.
func (p *page) until(expression string) {
	p.t.Helper()
	const terms = `const all = s => [...document.querySelectorAll(s)], text = s => all(s)[0]?.innerText ?? "";`
	_, err := chromedp.Run(p.ctx, chromedp.PollFunction[bool]("() => {"+terms+"return Boolean("+expression+")}",
		chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(patience)))
	if err != nil {
		text, _ := chromedp.Run(p.ctx, chromedp.Evaluate[string]("document.body.innerText"))
		p.t.Fatalf("never true: %s: %v\nThe page says:\n%s", expression, err, text)
	}
}

// click finds and clicks in one step, because a live page may redraw between the two.
func (p *page) click(selector string) {
	p.t.Helper()
	p.until("all(`" + selector + "`).slice(0, 1).map(e => e.click()).length")
}

func (p *page) screenshot(name string) {
	p.t.Helper()
	if *screenshots == "" {
		return
	}
	picture, err := chromedp.Run(p.ctx, chromedp.FullScreenshot(100))
	if err == nil {
		err = os.WriteFile(filepath.Join(*screenshots, name+".png"), picture, 0o644)
	}
	if err != nil {
		p.t.Fatal(err)
	}
}
